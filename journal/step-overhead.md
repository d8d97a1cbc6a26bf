# The worker's cost per step

## The problem

Fleet BatchNorm tripled the operators of a ResNet-50 step, from 411 to 1,232. Nearly all of the added ones work on one value per channel. On a GPU each is a kernel launch, so a host-bound step pays for them.
The targets are 600 operators, 2.5 ms of added host time and no wait for the device. **No GPU could be started, so every figure is from a CPU.**

The probe has ResNet-50's 53 layers and 161 tensors at a sixteenth of the width, with two 32 x 32 images, so that arithmetic is negligible.

## Options

Operators of one step, without views. All but the first and the last row are counted on paper.

| Option | Added per layer | Step | Cost |
|---|--:|--:|---|
| Release 0.3.0 | 15 | 1,232 | |
| Count calls and batch sizes in Python | 12 | 1,070 | A CUDA graph repeats no Python, so a captured call takes the plain form. |
| Also normalize with the batch's statistics, and add `input_scale * input` afterwards | 8 | 860 | One more pass over the activations. |
| Also multiply all gains by their coefficients once per forward pass | 6 | 760 | The products can be stale. |
| Also `cat` and `split` them under plain autograd | 4 | 660 | A skipped layer gets a zero gradient in place of None, so momentum and weight decay move it. A second backward pass fails. |
| **Also compute all gains' gradients in one node of our own** | 2 | **557** | They arrive at the end of the backward pass. |

`joined_factors.py` has the last. Each layer leaves four per-channel sums with the pass, and an empty tensor makes the joining node run after all layers. What keeps it exact:

- A layer's factors serve one call. A second call, a new batch, an optimizer step or a changed parameter version starts a new pass. A write through `.data` in the middle of a forward pass is seen one pass late.
- So does a change of `requires_grad`. I had missed that: a tester's GAN, which freezes each network during the other's step, never trained the generator's gains.
- The sums are keyed by the backward pass, so a gradient with respect to the inputs alone leaves nothing for a later one.
- The layers are not joined under `torch.distributed`, which overlaps its reductions with the backward pass, nor while a gain or a bias has a gradient hook, which would be called with None for a skipped layer.
  A call without gradients and a second derivative also take the per-layer form.
- On a CPU, an input above 32,768 values keeps the form without the extra pass. On a GPU the extra pass is assumed to be cheaper than four launches. For a batch of 64 it moves 4.3 GB (computed), so a device-bound step may lose.

## Results

Measured on one quiet machine, alternated three times with release 0.3.0.

| | 0.3.0 | Now | Target |
|---|--:|--:|--:|
| Operators in the step | 1,232 | 557 | 600 |
| The plain step, ms | 9.4, 10.2, 12.2 | 9.8, 15.0, 9.5 | |
| Added in the step, ms | 9.8, 10.5, 12.4 | 7.6, 10.5, 7.4 | 2.5 |
| Added between steps, ms | 1.4, 1.6, 1.7 | 1.6, 2.0, 1.5 | |

The outlier filter adds about 50 operators between steps, for a total just above 600.

**The host time is missed by a factor of three.** I expected it to follow the operators. But a small operator costs 2 µs here, and Python costs about 100 µs a layer: the redirection through `__torch_function__`, the autograd
function in both directions, and `torch.ops`. The clip and the drift correction add 2 ms, because a CPU runs a `_foreach` operator tensor by tensor. Overriding `nn.Module._call_impl` might save 2 ms more. It was not built, since it would still miss.

Returning a bias's gradient from its layer cost 106 copies: the pass holds that tensor too, so autograd cannot take it over.

## Waits for the device

| Wait | Now |
|---|---|
| A trained layer that is never called: one read in every step | None. A Python count shows an eager call, and a tensor's version a compiled one. |
| 265 copies to the device in every window of 32 steps | Two transfers, and one read. |
| The finiteness of the optimizer: two passes over each tensor per round | One sum. `isfinite` runs only if that overflows. |
| `found_inf` of a fused optimizer under a `GradScaler` | **Remains.** The step count and the handling of stalls depend on it. |
| A learning rate that is a tensor on the device | **Remains.** A cache by version would miss a write through `.data`, and scale the correction wrongly. |

## Release 0.5.0

Three more attempts to start a GPU failed, so **CUDA is still untested.** `python -m benchmarks.worker_cost step` is the probe above, now through `Worker`. Measured on one quiet AMD EPYC machine, alternated three times; the plain step takes 15 ms.

| Added host time, ms | 0.4.0 | Now | Target |
|---|--:|--:|--:|
| In the step | 8.3, 8.1, 8.3 | 5.7, 5.4, 5.6 | |
| Between steps | 1.6, 1.6, 1.6 | 1.3, 1.2, 1.3 | |
| Total | 9.8 | **6.9** | 2.5 |
| With the preconditioner | 10.9 | **7.8** | |

The changes were timed only together:

- A layer with torch's own `forward` and no hook goes straight to its handler. `Module.__call__` prefers `_compiled_call_impl`, which neither TorchScript nor Dynamo reads, and which a pickle drops. Overriding `forward` would have reached both compilers.
- The autograd function is applied without its Python wrapper, and a joined layer has two inputs in place of four.
- The eager layers' averages are views of one tensor, which saves a `cat` and two `_foreach` calls on 159 tensors. The plain form keeps separate tensors, because a compiler treats inputs that share memory as one.
- The outlier filter sums groups of channels before its `index_add_`. On a CPU, the clip skips a multiplication by 1. The preconditioner uses `addmm_`.

**The target is still missed, by a factor of 2.8, and I see no way to it in eager mode.** A profile has no large item left. Each layer pays for a Python autograd function in both directions, and for two `addcmul_`: about 4 ms in all.
The clip, the correction and the preconditioner make about 430 small operator calls, which a GPU's `_foreach` kernels would mostly join. Native autograd needs no Python, but five more passes over the activations.
`torch.compile` and CUDA graphs take the plain form, and run none of the layers' Python; that is the way for a host-bound step.

Both waits remain, since any replacement needs CUDA code that could not be run:

- `found_inf` could be read one step late, through an event, which would not drain the device's queue. The first of several skipped steps would then count as a step.
- A step schedule computes a tensor learning rate on the device, and BatchNorm's coefficients need it on the host. The scheduler would have to run on a copy of the groups. A float, or a tensor on the CPU, causes no wait.

## Other figures

On a CPU, a whole step of release 0.1.0 took 5% longer for ResNet-50, and 15 to 30% longer for the demo's tiny models (`python -m benchmarks.step_overhead`).
For ResNet-50 the drift correction is 400 MB of memory traffic per step, for which a GPU with 1.5 TB/s needs 0.3 ms (computed). The host waits for the device about once in 32 steps.

## Release 0.8.0

The target was half of 881f67f's host time. **It is missed: the step adds 0.74 times as much, and 0.83 times with the preconditioner.** The machine's speed varied by half between runs, so the table gives the added time as a fraction of the plain step, which took 9 to 21 ms. Measured on one machine, alternated three times.

| | 881f67f | Now |
|---|--:|--:|
| Without the preconditioner | 0.65, 0.65, 0.66 | 0.50, 0.48, 0.46 |
| With it | 0.50, 0.55, 0.51 | 0.42, 0.45, 0.42 |

The second row has a slower plain step, since `worker_cost` leaves oneDNN on. A run of four rounds gave the same model hash as release 0.7.0. Only the last bits of the clip's norm can differ, and they reach the weights only in a clipped step.

| Change | Gain by itself in a sampling profile, ms |
|---|--:|
| The joined factors keep their memory and its 212 views from pass to pass. A pass returns them when its graph is freed. | 0.7 |
| The outlier filter judges eight batches in a row, while its operators' code is in the caches. A batch that called no layer is skipped. | 0.5 |
| The clip joins the short gradients before it takes norms. | 0.3 |
| No conversion of a Python 1, no `Module.__getattr__`, one saved tensor in place of four, and no named tuple per layer | 0.5 |
| The preconditioner skips a conversion to the same dtype. | 0.2 |

The queue moves the work of up to seven batches to the end of a round: about 4 ms each for the full ResNet-50 on a CPU.

### What stands in the way

The probe's layers were replaced by the least code that each form needs, with no join, no guard and no statistics (one machine, two runs; the plain step took 12 and 15 ms).

| Form of a layer | Added, ms | Why it is not used |
|---|--:|---|
| A Python autograd function, as now | 1.8, 2.2 | |
| Native autograd, with a Python hook for the backward `addcmul_` | 1.1 | The join would need 106 outputs, which cost about half of the gain (estimated). |
| Native autograd alone | 0.1, 0.3 | Three more operators per layer, and two more passes over the activations in the backward pass, which a GPU would pay for. |

Of about 7 ms that remain, the layers take 3, the between-step work 1.5, the clip 1.1, the join 0.9 and the drift correction 0.5. Half of 881f67f's figure is 4.3 ms.
By the profile, four paths for CPUs alone would reach it: native autograd for small inputs, one addition over the flat array for the correction, one norm over joined gradients, and a Numba kernel for the filter.
Each would repeat existing logic, and none would shorten a GPU's step, for which the probe stands. So they were not built. A compiled autograd node would help both, but the project has no C++.
