# A night's run from the manual alone

The deployment commands had only run on loopback addresses. So the manual was followed, without reading the source, on 11
virtual machines in four sites (round trips of 30 to 80 ms; 1 Gbit/s, but 200 Mbit/s between a and d): a ResNet-50 on
synthetic 32 x 32 images, 8 workers, 10 local steps, 600 rounds and a deadline of 14 minutes.

Training held. The run went through a cut of one site and of two, two added workers, a destroyed and a moved server, five
revocations, two full disks and a power loss on three server hosts. It committed its final round, the 87th, 11 s before
the deadline, and its archive verified. Every fault below was in what the operator sees or has to do.

| Seen | Cause | Change |
|---|---|---|
| `status` promised 17:11 for a deadline of 16:37, and said round 6 while `wait` said 143. | The estimate ignored skipping; two numberings. | The estimate is cut to `finish_by`. One numbering: `6 of 463`. |
| With site b cut, `status` did not name its coordinator or etcd member; it called a full replica unreachable. | It only relayed the leader's list. | It asks every server. |
| Prometheus marked the exporter down during the cut, which reset its pending alerts. | A scrape waited for timeouts in series: 4 to over 5 s, with a scrape timeout of 5 s. | A scrape gets the last reading. |
| `DiskFilling` fired for a run with minutes left. | A fixed horizon. | The horizon ends with the run. |
| Revoked workers restarted until `workers` exited with 6, which systemd would retry all night. | Any exception is exit code 1. | See below. |
| Added workers got a warning at once; revoked ones were "absent". | Statistics assumed a fixed fleet. | A worker counts only while it is in the run. |
| The manual's `until pullpush check` never ended. | A disk error does not go away. | `check --wait-seconds`. |
| The next night needed `grep -v`, could not take `--finish-by`, and its servers crash-looped on the old ones' ports. | No command for either. | `init --template`, `stop`, and one message about the port. |
| After the power loss, servers refused an empty cluster file. | The bundle had been copied without fsync. | `rsync --fsync`, and a message that says so. |
| The default quorum fell from 6 to 4 when workers were added. | Correct: f became 1 and a site grew. The manual said that it grows. | The manual. |

Reading the code afterwards found three more. `wait` kept the `finish_by` it had started with. `NoCommit` could not fire
without a majority of replicas, because its metric was then absent. And new bundles copied over old directories would
have resumed the finished run, so that `wait` exported yesterday's model with exit code 0; `check` and `wait` now compare
round 0 with the initial model. Two nights with the same initial model cannot be told apart that way.

The failed steps were repeated on ten machines with a 2M-parameter array model, except adding workers, the full
disk and the power loss. With two of the three etcd sites cut off, scrapes took under 5 ms and `NoLeader` stayed pending. The run finished 7 s
before its deadline. The next night started from `init --template` and `stop`, was made to diverge, and `workers`,
`log --follow` and `wait` all exited with 4.

## Link rates

`check` measured from the operator's machine, which no round uses, on one connection, and stopped at the first payload
that took 0.3 s. On a long link that is the first one, of 256 KiB, still in slow start.

| Link | Cap, Mbit/s | One connection, until 0.3 s | Four connections between aggregators, until 1 s |
|---|--:|--:|--:|
| a to b, 30 ms | 1,000 | 561, 45 | 754, 816 |
| a to c, 50 ms | 1,000 | 336, 369 | 593, 793 |
| a to d, 80 ms | 200 | 6, 53, 6, 5, 6 | 168, 164 |

## Telling a final failure from a crash

| Option | Verdict |
|---|---|
| An exception hook that sets the exit code | Not built. It changes the user's process on import, and a wrapper script can hide the code. |
| Storing the failure in the commit log | Not built. Readers of a stopped run have no etcd, and a restart should be able to try again. |
| The supervisor asks the leader, with the exited worker's certificate | Chosen for `workers`. Without a leader it delays a restart by 2 s. |
| The launcher leaves `failure.txt` | Chosen for followers, since `run` stops its servers at once. A live leader overrides the file. |

## Start-up and `verify`

Measured on two cores of a shared machine whose speed varied twofold; old and new alternately.

| Change | Before | After |
|---|--:|--:|
| `status` without Numba; median of 7 | 1.98 s | 0.99 s |
| No garbage collection at exit; median of 9 | 0.88 s | 0.68 s |
| Model hash of 1,000 small tensors, joined before hashing (not kept); best of 60 | 4.1 ms | 1.7 ms |
| The same with the views cached (kept) | 4.1 ms | 0.25 ms |
| `verify`, 1,000 tensors and 2,000 rounds on disk, with read-ahead alone (a wrong guess) | 17.1, 17.6 s | 19.4, 18.6 s |
| The same with the cached hash and one thread hop per round; median of 3 | 18.0 s | 8.3 s |

On an idle two-core virtual machine, `--help` takes 0.2 to 0.5 s and `status` and `log` 0.5 to 0.6 s. The aim of 0.3 s is
missed: importing Typer, aiohttp and NumPy is nearly all of what remains.

## A second walk-through

| Found | Options | Built |
|---|---|---|
| Two nights with the same initial model in one host directory: the second exported the first's model | The authority's public key as the run's identity; but replacing the certificates replaces that key too | A random `run.id` in each server bundle, copied into the data directory |
| After an edit of the script, `run` printed the old run's model and exited with 0 | A hash in the directory's name would restart a run after every bug fix | An unfinished run resumes; a finished one is refused |
| `export -o cluster.toml` and `report -o model.safetensors` replaced those files | A `--force` option would break repeated exports | Each replaces only its own kind of file |
| After a missed deadline, `workers` waited until `stop` | Exiting at `finish_by` would trust the worker host's clock, and cut off a script's work after its loop | It exits after two readings of the same open head, five minutes apart |

`status` takes about half a second of CPU time on a loaded machine, nearly all in imports: aiohttp 0.2 s, Typer with
pydantic 0.2 s and NumPy 0.08 s. Collections during the imports are 0.06 s. A higher threshold would save that, but would
let `verify` keep large buffers in cycles, so it was not kept.
