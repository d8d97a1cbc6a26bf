# WRONG-1065: the trial steps of a line search entered BatchNorm's statistics

A test of ordinary scripts found it. Under LBFGS with `strong_wolfe`, one or two of eight models ended at 12%, with normal weights and variances of 1e4 to 1e10.

## The cause

The line search calls its closure at weights that it then rejects. In a trace, their norm reached 1,380 where the model's was 6.5, and that worker contributed a variance of 861 in place of 1.3.
Training on those buffers gave a loss of 28, which caused still longer trial steps, so the error grew from round to round. Plain BatchNorm measures such calls too, but never trains on its buffers.

I had hoped that [the recovery from bad batches](wrong-1051-bad-batches.md) would end it. With that alone, the script held once and failed once, and in four of eight simulated runs a commit fell to 12%.

## The fix

A closure's repeated calls stay out of the statistics of each layer that has already measured the batch. They compute the same function as before. A step that calls its closure once, as Lightning's does, costs nothing more.

All 24 models of three runs then ended between 94.3 and 94.8%, measured on one machine. No commit of four simulated runs fell below 92.9%.
One control with `batch_norm = "local"` had failed too. I did not repeat that; there a trial step at the end of a run spoils the buffers as it would in plain PyTorch.

`test_trial_steps_of_a_line_search_are_not_measured` shows it.
