# The source, read from outside

All of `src/` was read against the manual, and each suspicion was run before anything changed. Each fix in `src/` has a test.

## Faults

| Fault | Cause | Fix |
|---|---|---|
| `wait` and `check` refused every run with float64 parameters as "an earlier run" | The leader hashed round 0 after rounding to float32, and they hashed the file | One function reads round 0 for all of them. It also refuses a value that overflows float32. |
| `finish_round` with a NumPy step count below H blocked with no message | The header could not be encoded, in a future that nobody reads | The count is converted. `Client` raised `TypeError` on such round numbers, and converts them too. |
| A run that `finish_by` ended abruptly exported an extrapolated model | The coefficients were chosen before the round was known to be the last | That round is a plain average too. |
| An unfinished run resumed although its `--initial-model` file had been replaced | Only finished runs compared hashes | Refused, since round 0 cannot change. |
| `save_model` with metadata that is not text wrote an unreadable file | Sorting the header had bypassed the library's check | The library sees the metadata first. |
| `init night/` wrote a file named `night`, with the keys beside it in the current directory | Only an existing directory counted as one | A new path with no suffix is a directory. |
| `wait` replaced a user's own `model.safetensors` after `init cluster.toml` in the project's directory | Only `demo` and `run` checked for foreign output files | `init` refuses such a directory too. |
| A stopped local run could not resume once another process had taken one of its ports; seen once in 627 parallel tests | The ports are random, and reserved only while a launcher runs | One displaced server gets a new port. Several may be the run's own servers, so that is still refused. A moved etcd member keeps its old peer URL until it next rejoins, and votes over the connections that it opens. |
| The systemd units would crash-loop for a user with no writable home directory | Numba raises at import if it has nowhere to cache; reproduced without systemd | The units set `NUMBA_CACHE_DIR`. |

## Left as it is

- `demo` and `run` repeat their options, because a signature is how Typer declares them.
- `demo` and `run` set no `[algorithm]` key but `rule`. A flag for each would double their options, so
  docs/configuration.md gives a recipe with a cluster file.
- `ClusterFile.save` has its own atomic write. Using `protocol/files.py` would load NumPy for `pullpush --help`.
- `evaluate_commits` is public but lives in `cli/inspection/`, beside the files that it writes.
- With f = 0, `trimmed_mean` is the plain mean: it trims what `byzantine_fraction` says.
