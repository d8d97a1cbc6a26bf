# HANG-31: crashes after the main thread's end, and from WORLD_SIZE

Found by the fault suite (seed 601) and a trial of common scripts.

## Symptom and cause

Python's executors refuse work once the main thread has ended, so `Client` and `Worker` in another thread raised
RuntimeError.

## Fix

From then on, their event loop runs that work itself.

## Test

`test_worker_and_client_outlive_the_main_thread` in tests/pytorch/test_final_and_late_models.py.

## Still open

A script that starts a process group if `WORLD_SIZE` exceeds 1 does not train. Without the variable, scripts that take
`data[rank::world_size]` would silently train on overlapping shards. A process group of one rank would do the same to a
`DistributedSampler`, and one of all workers would synchronize every step and hang at a restart.
The launcher must choose the variables before it has seen the script run, and pullpush gets control only at `Worker`, after `init_process_group`.
So it cannot tell a script that shards by `WORLD_SIZE` from one that starts a group by it, and most scripts of the second kind do both.

The launcher's first run of such a script now fails with that cause and the remedy, before round 0: see the last test in
tests/pytorch/test_distributed.py. A script that sets `MASTER_ADDR` itself waits there for its peers until torch's timeout. An
expected failure in tests/pytorch/test_open_bugs.py shows that the script does not start.
