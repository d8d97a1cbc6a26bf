# WRONG-1025: the evaluator's class order, and untrained two-class networks

**Found by** a trial of the manual with image directories, and by the gate's own measurements.

**Class order.** A held-out directory lacked one class, which shifted the later labels. The evaluator measured 40% for a model with 99.6%, and the gate passed that.
The workers' class names existed only in the leader's memory. Now the leader records each entry that more than f workers, and most of those with that label, have declared. It does so once per term, in the first record after the votes.
`evaluate_commits` compares its dataset with those records before it evaluates a trained round. `class_names=` serves a script that maps its labels itself. The cost is at most 0.5 MB in one record per failover. A stored run has no names, and is not checked.

**Untrained networks.** 9% of them reach the floor of 60% by chance, and one reached 89% ([the gate](../promotion-gate.md#the-floor)). No exact test exists: a lucky random network and a pretrained one with the same outputs give the same evaluations.
Comparing hashes with round 0 would catch only a learning rate of exactly zero, and rejecting every run without a gain would reject most warm starts.
So a two-class model that has no baseline and has not improved on round 0 by the margin needs 90%. The cost is that such a warm start with a lower accuracy needs `gate.min_accuracy` or a baseline.
My first fix raised the floor for up to nine classes, without a measurement of those, and a test of the fix had an ordinary three-class warm start rejected. The second reader also objected that a two-class case of the unit test had to gain a higher last round; that is this cost.

**Tests.** `test_evaluator_with_another_class_order_is_refused` and `test_two_class_model_that_has_not_improved_needs_a_higher_or_a_stated_floor`.
