# ACCURACY-31: the bound on Adam's step slowed ADOPT

**Found by** the tester of the worker. With timm's `Adopt` and the default `second_moment`, eight IID workers reached 55.0%, against 69.0% with `"element"`.

**Cause.** The floor under the averaged second moment takes `exp_avg` to be in units of the gradient. ADOPT averages the normalized gradient, so the floor was far above its second moment.

**Fix.** A class named ADOPT gets no floor. It clips its normalized gradient itself. The same run reaches 67.4% (one seed).

**Rejected, on paper.** Limiting the floor to an element's own second moment needs no name, but would then raise the tensor's mean at every averaging, up to its largest element.

**Cost.** Only ADOPT's own clipping bounds the step of a rare embedding row. A copy of the optimizer under another name is still slowed.

**Test.** `test_normalized_first_moment_of_adopt_does_not_raise_its_second_moment` in `tests/pytorch/test_second_moment.py`.
