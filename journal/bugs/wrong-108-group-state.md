# WRONG-108: NaN stayed in an optimizer's parameter groups

**Found by** the tester of the worker. One NaN sample early in a run with Prodigy left its step size at 1e-6, and the run exported 11% with exit code 0.

**Cause.** Prodigy keeps running sums in `param_groups`, and a reset restored only `optimizer.state`. Undone calibration steps left them changed too.

**Fix.** The worker records which entries of the groups a step replaces. A reset restores those, and all tensors in the groups, except for the options that a schedule sets.
An option that the script has assigned is kept.

**Cost.** A shallow copy of each group per step.

**Test.** `test_state_in_a_parameter_group_is_reset_and_an_assigned_option_is_not` in tests/pytorch/test_finite_divergence.py.
