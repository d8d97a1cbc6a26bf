# TEST-5: platforms that were never run

**Found by** the review of f832a16. They are CUDA, any torch but 2.13, etcd 3.6 and 3.7, systemd and Slurm.

**Open.** None was run for 0.2.0, nor were the lowest allowed dependencies.
