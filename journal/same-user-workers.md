# Workers that run as the servers' user

Under `run` and `demo`, each worker process has its own certificate, but can read the other keys and write to the stored rounds (SECURITY-6). The question was whether an unprivileged launcher can
prevent that without breaking scripts. By default the output directory is `runs/` in the script's working directory, where scripts also write checkpoints.

Landlock (ABI 11, measured on one machine), with one rule on that working directory:

| Rights granted | Write a new checkpoint | Read a key | Overwrite a file under `runs/` |
|---|---|---|---|
| Create | denied | denied | denied |
| Create, write | allowed | denied | allowed |
| Create, write, read | allowed | allowed | allowed |

A rule covers the whole subtree, and no rule can take a right away below it. So a script that can save and reload a checkpoint can read every key.

| Other option | Why not |
|---|---|
| Landlock, with keys and rounds outside the working directory | Rules would be needed for all that a script may touch. If that includes the virtual environment or the home directory, it can change the code that a restarted server runs. If not, model caches and `pip` break. |
| A user and mount namespace that hides `credentials/` and `data/` | The same hole through the installed package. It is disabled in Docker and on recent Ubuntu, so it would protect only sometimes. Scripts that use `Client` need the operator's key. |
| Keys in inherited descriptors only | A run must resume from its directory, and the rounds stay writable. |
| A user per worker | Sound, but it needs privileges. `init`, `server` and `workers` already allow it, also on one machine. |

**Decision.** None is built, and docs/guarantees.md states the limit: the boundary is the operating system's user. A sandbox with a known way out would be a false promise. It would also gain little:
`run` starts one command for all workers, so hostile code there controls every worker and the initial model, far beyond the tenth that P5 tolerates.

**Test.** `test_worker_of_a_local_run_cannot_read_*` in `tests/cli/test_launcher_faults.py` stays an expected failure.
