# SECURITY-6: workers can read keys that are not theirs

**Found by** the review of f832a16. Workers of one host share a bundle. Under `run` or `train.sbatch`, a worker can also
read the servers' keys and write to the stored rounds.

**Cause.** These processes run as one user. See [credential-separation](credential-separation.md).

**Open.** No fix was tried, and no test shows it yet.
