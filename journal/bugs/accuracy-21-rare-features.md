# ACCURACY-21: Adagrad and RMSprop lose their steps for rare features

Found by the retester of training.

An attempt at ACCURACY-15 averaged these optimizers' second moments over a tensor. Frequent words then set the step of rare ones, and an IID
run fell from 85% to 77%. The attempt gained at most 2.7 points under skew, so it was undone. Averaging over the class axis alone was not tried; it
would harm an embedding that is the model's last weight in the same way. Adam's averaging has the same fault: see [ACCURACY-26](accuracy-26-adam-rare-features.md).
`test_other_adaptive_optimizers_keep_the_full_step_of_a_rare_feature` in tests/pytorch/test_second_moment.py shows it.
