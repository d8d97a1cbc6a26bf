# TEST-5: platforms that were never run

**Found by** the review of f832a16. They are CUDA, any torch but 2.13, etcd 3.6 and 3.7, systemd and Slurm.

**Lowest dependencies.** `make test-lowest` showed servers that aborted under faults. uvloop 0.21 and 0.22 close a descriptor twice
(uvloop issue 738), so 0.23 is now the lowest allowed release.

**Other releases of torch.** tests/pytorch passes on 2.14.1, and a part of it on 2.10. Releases 2.4 to 2.8 showed [HANG-140](hang-140-older-torch.md).

**Open.** No GPU, etcd after 3.5, systemd or Slurm was available, so none was run.

Two more requests for a GPU during the work on release 0.7.0 got no machine.
