# The task `resnet`, and the runs at 256 workers

Simulated on seed 0, one run each, with stragglers and the rule `mean` unless stated. One run's noise is about 0.3 points. The worst class is in parentheses, and a pair of numbers with a slash is the learning rate and the weight decay.

## The task

P6 had no figure for a residual network at scale. A ResNet-8 in PyTorch takes about 150 us per sample on one core, or two hours for a short run of 256 workers. So the task has a stem with a stride of 4, and the simulator's kernels follow
residual blocks: 30 us per sample, and 17 minutes for 256 workers with 200 x 20. Each of them then holds only 234 samples, and nothing is augmented, so the task overfits far more than the customer's would.

## The baseline

| Workers, steps | Optimizer | Accuracy |
|---|---|---|
| 32, 6,000 | SGD | 0.1 / 3e-3: 90.6; 0.1 / 1e-2: 90.8; 0.3 / 1e-3: 90.3; **0.3 / 3e-3: 91.0** (73.1) |
| 32, 6,000 | AdamW | 0.01 / 0.3: 90.4 (75.2) |
| 256, 4,000 | SGD | 0.5 / 3e-3: 89.4; 1 / 5e-3: 87.5; 0.3 / 1.5e-2: 89.0 |
| 256, 2,000 | SGD | 0.1 / 5e-3: 90.0; **0.1 / 1.5e-2: 90.5** (72.0); 0.2 / 5e-3: 89.8; 0.4 / 2e-3: 89.9 |
| 256, 4,000 | AdamW | **0.02 / 0.5: 90.0** (71.8); 0.03 / 1.5: 88.4 |
| 256, 2,000 | AdamW | 0.01 / 0.6: 89.9 |

I scaled the rate up with the batch, which was wrong: those runs would have shown a gap of 0.6. The best point is at the edge of its grid, so the true gap may be larger.

## What does not move its gap

32 workers, 150 x 40. The rates differ between rows, from 0.01 to 0.06 unless stated; nine combinations without the preconditioner span 87.4 to 89.0.

| Change | Accuracy |
|---|--:|
| The best: 0.01 / 3e-3 | 89.0 (71.6) |
| IID shards, 0.02 / 1e-3 | 89.9 (72.4) |
| The preconditioner, at rates of 0.02, 0.05 and 0.1; with directions from real samples | 88.8, 88.7, 88.5; 88.5 |
| No stragglers; a drift decay of 0.99 | 88.5; 88.9 |
| A plain loss; no margin; a full margin | 88.3; 88.6; 89.0 |
| `batch_norm = "local"` | 87.9 |
| At most 0.2 of the weight on the committed statistics; up to 0.85 | 88.7; 86.6 |
| That weight not rising as the rate decays | 88.5 |
| 500 x 12; 800 x 30 with the preconditioner | 88.9; 88.4 |
| AdamW, 0.003 / 0.2 | 88.2 (65.1) |

About half of the gap remains with IID shards. Shorter rounds do not help, so it is not the drift of the local steps alone. The longest run fits 95% of the training set in place of 92%, and gains nothing on the test set.
The baseline gains from a strong weight decay, and here that only lowers the training accuracy, perhaps because the committed statistics make a layer depend on its weights' scale. That explanation is untested. [resnet-gap.md](resnet-gap.md) separates the causes.

## 256 workers

The preconditioned runs have twice the task's rate on the MLPs, and four times on `cnn`, whose other runs have twice. Their synchronous baselines take as many steps; they had two settings on `mixture`, four on `long-tail` and one on `cnn`.

| Task, size | Synchronization | Without the preconditioner | With it | Gap | Audited, with it |
|---|--:|--:|--:|--:|--:|
| `mixture`, 771 x 50 | 89.2 (85.7) | 88.7 (85.2) | 89.2 (86.7) | 0.0 | |
| `long-tail`, 771 x 50 | 91.2 (72.7) | 90.9 (68.2) | 91.9 (69.3) | -0.7 | 91.7 (68.8) |
| `cnn`, 771 x 50 | 85.4 (83.4) | 83.8 (80.8) | 84.4 (83.2) | 1.0 | 84.6 (83.0), at 0.08 / 5e-5 |
| The same on seed 1 | 84.5 (81.2) | | 83.6 (79.0) | 0.9 | |
| `resnet`, SGD, 200 x 20, 0.02 / 2e-3 | 90.5 (72.0) | 88.6 (68.1) | 88.9 (70.2) | **1.7** | |
| `resnet`, AdamW, 0.003 / 0.2 | 90.0 (71.8) | | 88.4 (67.8) | **1.6** | |

The preconditioned `cnn` run of seed 0 under `mean` used the screening code. The negative gap on `long-tail` shows that the preconditioner also speeds up the optimization itself, and the baseline lacks it.
These runs have a quarter of the short regime's steps or fewer. The short and the night regime were not run.
