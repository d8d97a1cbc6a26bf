# An average of the last commits

Simulated with the rule `mean`. The average is that of the parameters and the BatchNorm buffers of the last eight commits, as `pullpush export --average 8` writes it.

| Run | Gain at 20% to 50% of the run | At its end |
|---|--:|--:|
| `mixture`, 64 workers, 500 x 50, two seeds | 0.4 to 0.8 | -0.1 |
| `cnn`, the same | 0.2 to 0.5 | 0.0 |
| `mixture`, 256 workers, 771 x 50 | 0.0 to 0.3 | 0.0 |
| `long-tail`, the same | 0.4 to 0.6 | 0.0 |
| `resnet`, 32 workers, 150 x 40, two seeds | 0.2 to 0.5 | 0.0 |
| The same with a plain loss, one seed, which oscillates | 0.1 to 9.3 | -0.1 |
| `cnn`, 64 workers, 300 x 50, from a trained model | 0.2 to 0.6 | 0.0 |

## Decision

The average stays an option of the export, for a model that is taken from the middle of a run. It closes none of the final gap, because the cosine has already removed the noise that it would.

I expected it to repair the dip of a warm start (ACCURACY-12). It does not: the last row falls from 82.5 to 79.9 at a tenth of the run, and its average is at 80.0. That dip is the bias of a learning rate that returns to its peak, not noise.
It does remove the outer step's amplified noise (ACCURACY-19). In that id's quadratic test, the model's distance from the optimum is 1.15 and the average's 0.12, against 0.22 for a commit of plain averaging.
