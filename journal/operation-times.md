# How long an operator waits

The manual's table was of release 0.1.0, so it was measured again, alternating 0.5.0 and 0.6.0 three times on one quiet machine. [The manual](../docs/performance.md#other-operations) has the medians of 0.6.0.
The two releases differ by less than their runs do: `archive` of 25M parameters took 4.6 to 7.2 s and 4.5 to 6.6 s, and `export` of 250M parameters 7.6 to 8.4 s and 8.2 to 10.2 s.

I limited each run to 110 s, which was too short. The run of 14,000 parameters and 2,000 rounds did not reach its last round with either release, so long runs of small models have no current figure. One run of 250M parameters of each release was cut off too.

## Release 0.1.0

`python -m benchmarks.operations`, measured on release 0.1.0, on one 32-core machine with 4 workers, in seconds: the median of three runs, with
the other rows running beside it. Commands include 0.6 s of start-up. The catch-up is the replay of the whole run by an earlier release; a replica now [starts from a snapshot](snapshot-catch-up.md#results), and votes after 5 to 7 s (`python -m benchmarks.catch_up`). `export` is of the last round but one.

| Model and run | Start to round 0 | Join | `log` | `export` | `verify` | Replica catch-up |
|---|--:|--:|--:|--:|--:|--:|
| 25M parameters, 31 rounds | 2.8 | 3.3 | 0.7 | 3.7 | 5.3 | 6.2 |
| 250M parameters, 3 rounds | 10.5 | 3.5 | 0.6 | 7.8 | 6.4 | 8.1 |
| 14,000 parameters, 2,000 rounds | 3.9 | 0.1 | 0.7 | 1.1 | 4.5 | 10.4 |
| 500,000 parameters in 1,000 tensors, 500 rounds | 3.0 | 0.3 | 0.6 | 1.2 | 7.5 | 9.1 |
