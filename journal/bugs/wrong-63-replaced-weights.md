# WRONG-63: replaced pretrained weights were taken for another seed

**Found by** the retester of the operator's tools. `run` resumed on the old backbone, and exported 11% accuracy against 96%.

**Cause.** Two models that one recipe has trained have the same distribution of values, and are uncorrelated, like two initializations.

**Fix.** Both must also look untrained: there is a matrix among the changed tensors, and none has a singular value over 1.2 times the
largest that independent values would give.

**Cost.** A script whose seed changes between launches is refused if its initial matrices have such structure, or if it has none.

**Test.** `test_two_trained_models_of_one_recipe_are_no_change_of_seed` in `tests/cli/test_run_identity.py`.
