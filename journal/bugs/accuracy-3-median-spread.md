# ACCURACY-3: one worker set the spread under coordinate-wise rules

The tester of hostile workers found it. Under `median`, one worker of 20 left 5% accuracy, against 44%.
The spread was measured from the unclipped mean of the sketches, and every honest worker starts `push * spread` away from the model.

`median` and `trimmed_mean` now measure it from the median of the sketches, at the cost of one median on the leader. The tester's two cases now give 43.6 against 45.9, and 93.7 against 93.7.
`test_one_worker_sets_neither_the_spread_nor_the_outer_rate` shows it.

The other values that workers influence and honest workers then use were read for the same mistake. The deadline, the pace for `finish_by`, the reference step count and the buffers are medians.
`spectral` measures the spread on clipped updates. The new damping uses the same center as the spread. `mean` tolerates no attacker by definition.
