# WRONG-1106: with Adam, outputs of different scales in one layer cost 17 points

**Found by** a test of ordinary training scripts. One `nn.Linear` gave class logits and an unnormalized regression target. On IID shards it reached 66%, against 83% in plain PyTorch and 82% with `second_moment = "element"`.

**Cause.** The output layer shares one second moment, which the regression row dominates, so the other rows' steps shrink by the ratio of the gradients.

| Option | Verdict |
|---|---|
| Keep a row that is far above the median out of the mean, or limit how far a row is raised | Not built. A worker's few present classes are such rows too, and they are why [the average exists](../adam.md). |
| Keep out a row whose bias has a gradient above 1, which no logit of a mean loss has | Alone, it takes the average from every classifier with a summed or weighted loss. It now applies to layers without a softmax. |
| **Find the rows whose gradients sum to zero** | Chosen: 83.0%, against 83.4% in plain PyTorch (measured on one machine, one run). |

**Fix.** The gradients of a softmax's logits sum to zero, whatever the labels and the loss's scale. Once a round, the worker sorts the rows by their second moment, and finds the shortest prefix with a zero sum.
Those rows share a mean, and each other row gets its own. If all rows sum to zero, or no prefix does, nothing changes, so classifiers train bit for bit as before.

It tests the first moment, which still has a loss that this batch masks, and then the gradient, which lacks Adam's weight decay.

**What failed.** The first version counted rows without a gradient as a part of the softmax. If the first batch masked the regression loss, the layer was averaged whole for a round, and the logits' second moment of 2,144 would have needed thousands of steps to decay.

**Cost.** Once a round, a product of the layer's first moment with 16 columns, and one wait for the device. A step costs the same unless the layer is divided.

**Layers without a softmax.** A row whose bias has a root mean square gradient above 1 is no logit of a mean loss, and stays as under plain Adam, like the rows beside a softmax. I first gave such a row its own mean, which took a linear regression on rare features from 93 to 23%, as a retest found. That covers unnormalized targets beside sigmoid outputs or smaller targets.
A multi-label loss that is summed over the batch can exceed that bound, and then trains about as under plain Adam.

Sharing only among softmax rows would close the bug, but a sigmoid classifier with two labels per worker then falls from 72.9 to 47.7 (a simulated linear probe, two seeds).

**What stays open.** Outputs whose gradients are all below 1, but of very different scales, still share a second moment, as do those of a layer without a bias. They look like the absent and present labels of a multi-label classifier.

**Tests.** In tests/pytorch/test_second_moment.py, `test_softmax_shares_no_second_moment_with_regression_outputs`, and `test_outputs_keep_their_step_beside_an_unnormalized_regression_output`, whose last case is an expected failure.
