# WRONG-1102: the preconditioner's pass left cached values in the model

A test of ordinary scripts found it. With `input_shape`, a LeViT predicted with the attention biases of an earlier model, and its logits differed from the final commit's by 0.57.

The preconditioner runs the model on noise in evaluation mode, and sets `training` directly. LeViT caches its biases in that mode until `train()` is called, which nothing did.

The pass now gets copies of each module's plain dicts and lists, and all attributes are restored after it. I did not call `train()` instead, because its overrides merge LoRA weights or freeze stages, and clear nothing in a model that stays in evaluation mode.
A cache inside an object that is no module is still not restored. The cost is a shallow copy of each module's attributes per round.

`test_values_that_a_model_caches_in_evaluation_mode_are_dropped` shows it.
