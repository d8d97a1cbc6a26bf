# A moving average follows the commits

## The problem

A script updates its average after each local step. On skewed shards the local model spends most of a round far from the committed one, so each worker's average ended up to 13 points
below the final model, with no warning. That average is what such a script ships.

## Options

| Option | Result |
|---|---|
| Declare it, and only start it from the committed model, as in an unreleased commit | It still follows one worker. |
| Set it to the committed model at each commit | No average is left. |
| Repeat the script's updates with the committed model | It needs each library's update call, and one pass over the model for each local step, while the worker idles. |
| Aggregate it like the model | It doubles the upload, and the outer momentum changes its decay. |
| **Measure the round's decay d, and set it to `d * previous + (1 - d) * committed`** | Chosen. It costs one copy of the average and two samples of 48 values per batch. |

Every such average is an interpolation toward the weights, so the samples give each update's weight, whatever the library, its warm-up or its interval. The test compares the result with the
formula on the stored commits, to 1e-4.

On four workers with four of eight classes each, 10 rounds of 50 steps and a decay of 0.98 (measured on one machine, one seed):

| | Final model | The workers' averages |
|---|--:|--:|
| Release 0.3.0 | 73.9 | 61.7 to 67.3 |
| Now | 74.2 | 74.5 on all four |

## Finding it

The default must be right, so the worker looks for modules with the class and the shapes of any module of the model, and for lists and dicts with such a module's shapes, as diffusers keeps them. A copy counts as an average once one update was an interpolation, exact but for rounding, that
went only part of the way. That is the test for write-backs, with the same tolerance. A teacher never changes, and a snapshot of the best model moves the whole way, so both are left alone.

Three first attempts failed.

- Every `AveragedModel` of the same architecture counted at once. It then also overwrote the average of another model in the process, as in a sweep.
- With constant gradients, a second network's own steps looked like interpolations. Tensors that an optimizer trains are now excluded.
- Any list of two short tensors matched a toy model. A found copy now needs a tensor of 16 values, and the same kind of dtype.

A script may create its average late, so the search repeats, for at most 0.2% of the time. With ResNet-50, a copy, a ResNet-101 teacher and both trainers imported, it takes 0.4 to 0.5 s, and the 116 candidates 0.3 ms a batch (CPU time on a loaded machine; 0.3 s and 0.03 ms when only direct children counted). An average inside the model can feed the loss, as BYOL's does. It must then survive a restart and be replayable, so it is
synchronized as buffers: the median of the workers' averages. One outside the model is in no `CarriedState`; if the loss uses it, an audit's self-test refuses the script.

## Nested modules, and why the search stays (WRONG-280)

Release 0.4.0 paired copies only with the model and its direct children. A search of the heap is also the kind of code that stated facts have replaced elsewhere, so these were considered.

| Option | Verdict |
|---|---|
| Only `moving_averages=`, and no search | 120 lines fewer, but each script that followed the manual of 0.4.0 silently loses up to 13 points again. |
| The same, and `AveragedModel.update_parameters` states its source | Exact for that class. A loop over `lerp_` is silently wrong again. |
| Refuse an undeclared average | The refusal needs the same search. It would end a night when SWA starts at three quarters, where following the average is right. |
| Refuse any undeclared copy before round 1 | It refuses teachers and snapshots, and misses an average that is created later. |
| Trace the data flow with a torch function mode or dispatch mode | Exact only while it is on, and an update may come every 32nd step or late. A mode that is always on slows each operator, and makes `torch.compile` retrace or skip. Not tried. |
| **Pair every module, list and dict with every module of the same shapes** | Chosen. |

The search only lists candidates. A copy is overwritten only after the test for an interpolation, which is exact but for rounding, so a wrong candidate costs time and changes nothing.
All candidates share the samples of a tensor, since a teacher's 48 equal layers and a student's 24 make 1,152 pairs. A container is read again for each sample, because the common `shadow[name] = decay * shadow[name] + ...` had never been followed, not even if declared.

**Wrong guess.** One pass over `gc.get_objects`, inside a single call into C, looked safe. It still held tuples that other threads were building, which then failed with a `SystemError`. The search asks for the referrers of tensors instead.

## Averages that no search of the heap finds (WRONG-460)

These have no tensors with a module's shapes, or no container that lasts: a NumPy array, a flat vector, or a dict that each update builds anew. Up to release 0.5.0 a script could not even declare them.

| Option | Verdict |
|---|---|
| Extend the search | The garbage collector does not track NumPy arrays, and a replaced vector is held only by a local variable. Each further form would need one more heuristic. |
| Refuse a script that reads the weights between steps | Logging a weight's norm is the same read, and seeing it needs the mode that the table above rejects. |
| Accept the array or the vector itself in `moving_averages=` | `average = decay * average + ...` leaves the declared object behind, with no sign of it. So that form is refused. |
| **Accept a function that returns the current average** | Chosen. All four forms of the test equal the formula on the stored commits, to 1e-4. A function that returns a new copy at each call is refused, by comparing the addresses of two calls. |

A search of the script's variables has since found these forms without a declaration: see [WRONG-460](bugs/wrong-460-average-missed-or-reset.md). [WRONG-1056](bugs/wrong-1056-average-unknown-after-restart.md) stores which copies are averages.

The new test also found a fault. If the script still referred to the first version of a replaced dict, the search paired that dict too, and its constant samples replaced those of the declared average. The measured decay was then 1, and the average stayed at the initial model.
