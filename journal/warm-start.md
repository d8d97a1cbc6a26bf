# Warm starts from other files and other classes

`--initial-model` took only a safetensors file with exactly the model's tensors, so one new class meant training from scratch.

| Option | Verdict |
|---|---|
| Load whatever matches, as `strict=False` does | A wrong file, or an unrecognized prefix, would load nearly nothing and cost a night. |
| An option that lists the tensors to skip | The user would have to know their names, and change the command every night. |
| Accept only what new classes explain, and print what was loaded | Chosen. |

New classes change only the first dimension of a layer. A change of a hidden width also changes the second dimension of the next layer, and is
refused for that. With more rows, the old ones are kept as the first; that is right if new classes get the last indices, and is only another
initialization if not. With fewer rows, nothing says which were removed, so the layer keeps the script's values. No accuracy was measured for either choice.

`weights_only=True` refuses timm's checkpoints, which hold an `argparse.Namespace`, and any with a NumPy scalar as the best score. Those plain types
are allowed. A pickled module is refused, and so is a file with two models and no usual key, because either could be the wrong one.
