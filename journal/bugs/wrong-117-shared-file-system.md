# WRONG-117: `check` passed although the rounds did not fit on a shared file system

**Found by** the tester of the operator's tools. Under `train.sbatch`, three replicas needed 0.31 GB each of one file system with 0.65 GB free. It filled at round 145 of 200.

**Cause.** `check` summed the replicas by host.

**Fix.** It also sums the hosts whose replica directories it finds on one file system of its own machine, if that has the free space that they report. A copy on another disk thus does not count.
A file system id from each replica was not taken: NFS reports none, and cloned disks report the same.

**Cost.** None. `check` sees only the sharing that its own machine takes part in, as under `train.sbatch`.

**Test.** `test_replicas_on_one_file_system_share_its_free_space`.
