# SECURITY-6: workers can read keys that are not theirs

**Found by** the review of f832a16. Workers of one host share a bundle. Under `run` or `train.sbatch`, a worker can also
read the servers' keys and write to the stored rounds.

**Cause.** These processes run as one user. See [credential-separation](../credential-separation.md).

**Open.** What files can separate is separate: no bundle has another host's or another role's keys. Inside one user, these were
considered and not built:

| Option | Why not |
|---|---|
| A directory or file mode per worker | The owner can read every directory, and change every mode. |
| Deleting the keys once the servers have read them | Servers restart, and a run resumes. The rounds stay writable. |
| Landlock | It only grants whole subtrees. A script that may write checkpoints to its working directory may also write to `runs/` in it. |
| A user and mount namespace that hides the keys | The worker could still edit the installed package, which a restarted server runs, or the user's shell profile. Hiding the operator's key would also break scripts that use `Client`. |

The kernel cannot tell a worker that opens `replica-0.pem` from a restarted replica that does: both have the same user, groups and namespaces.
A boundary needs a user or a container per worker, which takes privileges that the launcher does not have.

**Why no sandbox is a fix.** `run` promises to run an ordinary training script unchanged. Such a script may write anywhere that its user may: beside its own source, to the caches of torch and Numba, which hold machine code, and to the home directory.
The user, or the launcher when it restarts a server, later executes files from those places outside any sandbox, with access to the keys and the rounds. A sandbox that permits those writes therefore gives a hostile script that access at the next execution. One that forbids them must be told which writes the script needs, which only the operator knows, and a second user or a container states exactly that.

**Test.** `test_worker_of_a_local_run_cannot_read_*` in `tests/cli/test_launcher_faults.py` is the expected failure.
