# ACCURACY-25: one large input column made the others look dead

**Found by** the retester of training, as a regression from [WRONG-67](wrong-67-dead-channels.md). A tabular model with skewed labels fell from 81% to 74%.

**Cause.** An embedding was registered before the BatchNorm of the raw columns, so that layer was not exempt. One column set its mean deviation.

**Fix.** Embeddings do not count as earlier modules. In a layer that is not rectified, a dead channel must also be small against the median deviation.

**Cost.** None measured. Raw positive columns of very different scales still train as in plain BatchNorm if a linear layer is registered before theirs.

**Test.** `test_small_feature_of_the_data_keeps_its_offset`.
