# WRONG-1330: `input_shape` trained weights whose gradients the script masks

**Found by** a test of ordinary training scripts. With 80% of the weights pruned by `weight.grad *= mask`, Adam ended at 20.1% against 86.0%, and 97% of the pruned weights were not zero.

**Cause.** The preconditioner mixes each row's columns in the step's hook, after the script's mask.

| Option | Verdict |
|---|---|
| Keep every zero of every gradient | Not built. It adds two passes over the model to each step, and ReLU layers have zeros of their own, so it changes every run. |
| Keep a zero only where the weight is zero | Not built. Sparse fine-tuning masks weights that are not zero. |
| Transform the gradient during the backward pass, before the mask | Not built. It would also change `autograd.grad`, and what the script clips. |
| **Compare the step's gradient with autograd's, once a round** | Chosen: 88.8%, with every zero kept (measured on one machine). |

**Fix.** In a round's first step, a hook notes which elements autograd has made nonzero. If the script has zeroed one, that weight keeps all of its zeros for the round. So does a weight with a hook of the script, or one that was frozen at the round's start.
A first version took an all-zero gradient, as behind a head that starts at zero, for proof that nothing is masked; the comparison now waits for a nonzero one. Nothing is carried between rounds, so a replay decides alike.

**Cost.** Once a round, a byte per weight, three passes over the gradients, and one wait for the device per layer. That is 65 ms for 25 million weights on one core. Later steps cost the same, except in masked layers.

**Limit.** A mask that first appears in the middle of a round is kept from the next round on.

**Test.** `test_weights_whose_gradients_the_script_masks_do_not_move`.
