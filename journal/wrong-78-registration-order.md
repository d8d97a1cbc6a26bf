# WRONG-78: the order of registration exempted a hidden BatchNorm layer

**Found by** the tester of recent changes. `EmbeddingBag, ReLU, BatchNorm1d`, and an MLP that registers its BatchNorm layers first, exported 10% or diverged,
as in [WRONG-67](wrong-67-dead-channels.md). The first was a regression from [ACCURACY-25](accuracy-25-small-features.md).

**Cause.** The rule for dead channels exempts a layer that normalizes the data, and recognized it only by the order of `model.modules()`.

**Fix.** The layer loses the exemption once its input comes from trained weights and has no negative value, nor a small channel that is rarely zero. A worker that was calibrating then begins again.
Three of the tester's runs now end at 89.1, 89.0 and 81.4%, as their controls do.

**Failed attempt.** Taking any input that requires a gradient for hidden also caught embeddings beside raw columns, and adversarial training. The retester's tabular
model fell from 90% to 20% and 31%; it now ends at 90.0 and 89.6%. Testing only the sign then caught positive columns beside a ReLU branch, as two more retesters found.
Their runs rose from 19.6 and 50.8% to 90.1 and 90.5%, and five of the first tester's still hold.

**Rejected, on paper.** Exempting every layer whose input needs no gradient would also exempt those behind frozen layers, whose channels can be nearly dead.

**Cost.** One more undone step for such a model at a restart. After an activation with negative outputs, such as GELU, the order of registration still decides.

**Test.** `test_dead_channel_of_a_hidden_layer_is_not_amplified_whatever_the_order_of_registration` in tests/pytorch/test_batch_norm_after_relu.py.
