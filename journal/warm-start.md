# Warm starts from other files and other classes

`--initial-model` took only a safetensors file with exactly the model's tensors, so one new class meant training from scratch.

| Option | Verdict |
|---|---|
| Load whatever matches, as `strict=False` does | A wrong file, or an unrecognized prefix, would load nearly nothing and cost a night. |
| An option that lists the tensors to skip | The user would have to know their names, and change the command every night. |
| **Accept only what new classes explain, and print what was loaded** | Chosen. |

New classes change only the first dimension of a layer. A change of a hidden width also changes the second dimension of the next layer, and is refused.
With more classes, the file's rows are kept as the first ones. With fewer, nothing says which were removed, so the whole layer comes from the script.

A prefix is dropped or added only if all names on its side have it, so no tensor of the file is ignored. PyTorch files are read with `weights_only=True`. Only
`argparse.Namespace` and NumPy's scalars are allowed beyond its defaults, since timm and torchvision save those beside the weights.
