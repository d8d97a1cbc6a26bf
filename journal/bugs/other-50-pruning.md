# OTHER-50: pruning during a run raised a bare KeyError

**Found by** a tester's reading of the code, and reproduced by the fixer of the operator's tools.
`torch.nn.utils.prune` renames `weight` to `weight_orig`. The round then ended with `KeyError: '0.weight'`, which a launcher treats as a crash.

**Cause.** The stored names were looked up before the check for added parameters.

**Fix.** A missing entry raises ConfigError, which says to prune before creating the Worker. A model that is pruned or parametrized by then trains normally.

**Cost.** None.

**Test.** The `prune_first_layer` case of `test_parameter_that_is_added_during_the_run_is_refused`.
