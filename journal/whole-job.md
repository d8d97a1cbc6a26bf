# Checking P1 to P4 on a run that really trains

## Problem

`benchmarks.training_run` recorded only the commits that workers saw, so only P2 was checked. The fault suite checks P1 to P4,
but on a model that does not train: no attacker is filtered, and nothing passes through the PyTorch adapter.

## Options for P3

| Option | Result |
|---|---|
| Compare each record's contributors with what the workers sent | Rejected: it takes the coordinator's word for what the aggregate holds. |
| Save every upload, and regress each aggregate on them | Not built. 560 MB per run (computed), and a second checker to test. |
| The fault suite's 16 mark tensors inside the trained model | Not built. 4.2M values at 256 workers, 300 times the model, and at their amplitude they would dominate every norm and sketch. |
| One mark tensor, scaled by 2^-24 | Chosen. The codec scales each block by itself, so a mark near 1e-9 decodes like one near 1e-2. The checker is unchanged. |

The price is a model of 276,000 values instead of 14,000, in three slices instead of one, and a round's marks no longer reach
every slice. The tensor also replaces the benchmark's own padding. The disk parser had assumed a model of zeros in whole blocks; it now
follows the manifest and starts from round 0's snapshot, which also tests docs/storage.md on BatchNorm's buffers.

A wrong guess: late in a run the push preserves the offset, so it could accumulate in the probed value and fail the check of a
worker's start. Over 300 rounds (32 workers, one machine) it reached 6% of the tolerance.

## The attack

Real workers cannot read the honest updates, which the most harmful simulated attacks need. The constant shift needs only a shared
seed and the committed spread, and has a simulated counterpart. Its default strength was 0.07 here and 0.06 there; it is now 0.06.

## Rehearsal

70 rounds on real machines, 256 workers on 64 cores, all four faults: no violation. A worker used 0.37 to 0.53 s of CPU a round,
depending on the machine. The median round took 3.0 s, of which 0.35 s summed and stored and 0.10 s committed.
`status` named the quorum outage about 7 s after the cut. The checker accepts that: it fails only if no status in the outage names the cause.
