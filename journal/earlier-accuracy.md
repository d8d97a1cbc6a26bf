# Accuracy before whitening, short codes and the step damping

Simulated on seeds 13 to 15, with 4-bit uploads and 8-bit downloads. Baselines are in parentheses. docs/accuracy.md has the current figures.
At 256 workers, `mixture`, `long-tail` and `cnn` were 0.48, 0.47 and 1.23 behind at 1,500 x 100, and 0.91, 0.91 and 2.10 at 300 x 500.

## Other settings

The task is `mixture`, unless the row says otherwise. The learning rate and weight decay of its SGD rows are not retuned.
Fashion-MNIST is by Zalando Research; it is pooled to 14x14 for a small MLP.

| Setting | Accuracy | Gap | Worst seed's gap | Worst class | Worst site |
|---|---|---|---|---|---|
| 64 workers, 1,500 x 100 | 89.47 (89.54) | **0.07** | 0.35 | 84.7 (86.4) | 88.8 (89.0) |
| The same with Dirichlet 1.0 | 89.64 (89.54) | **-0.10** | 0.15 | 85.8 (86.4) | 89.1 (89.0) |
| 16 workers, 1,500 x 100 | 88.19 (89.40) | **1.21** | 1.41 | 82.7 (86.2) | 87.2 (89.1) |
| 16 workers, 300 x 500 | 87.87 (89.40) | **1.53** | 2.28 | 82.4 (86.2) | 86.8 (89.1) |
| 64 workers, 100 x 500 | 87.30 (89.41) | **2.11** | 2.51 | 83.1 (86.2) | 86.7 (88.8) |
| 64 workers, 30 x 500 | 83.72 (88.13) | **4.41** | 4.56 | 76.6 (84.4) | 83.0 (87.5) |
| AdamW, 64 workers, 100 x 500 | 88.00 (89.25) | **1.25** | 1.55 | 83.5 (85.4) | 87.3 (88.8) |
| The same with `second_moment = "element"` | 82.08 (89.25) | **7.17** | 7.66 | 74.1 (85.4) | 81.1 (88.8) |
| Fashion-MNIST, 64 workers, 100 x 500 | 87.16 (88.91) | **1.75** | 1.98 | 66.1 (69.8) | 84.2 (86.6) |

Runs with few rounds or few workers are further behind. See [tuning](../docs/algorithm.md#tuning-your-own-optimizer).

## Each ingredient by itself

`mixture` with 64 workers and 1,500 x 100, against the defaults. Plain local SGD has no pull-push, drift correction, outer
step or adjusted loss, and the rule `mean`.

| Change | Accuracy | Points lost |
|---|---|---|
| no pull-push | 89.46 | 0.01 |
| push 0.3 | 89.41 | 0.06 |
| no drift correction | 88.98 | 0.49 |
| no outer step | 87.36 | 2.11 |
| no adjusted loss | 88.96 | 0.51 |
| plain local SGD | 86.22 | 3.25 |
| 4-bit download | 89.23 | 0.24 |
| float32 | 89.36 | 0.11 |
