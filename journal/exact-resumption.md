# Resuming by hash

A repeated command must not ignore new initial weights, and must resume a script that has no seed or loads its own checkpoint. Up to 0.2.3, `run` told these apart
by a `sitecustomize` hook that controlled the generators and traced opened files, by tests of the values' distribution, and by their distance from
a commit. That took 693 lines and up to four starts of the script, and left WRONG-3, WRONG-76, HANG-92 and HANG-93 open. For each, two executions gave the
same evidence and differed only in what the user meant. `init` compared nothing, and neither did `run` in a finished run's directory.

| Option | Verdict |
|---|---|
| More evidence, such as traced system calls | Every earlier extension caused a regression, and intent is in no trace. |
| Always require `--resume` | It would break every seeded script for no gain. |
| A tolerance for rounding (HANG-67) | Another threshold. On another CPU type, the user passes `--resume`. |
| One capture; equal hashes resume, and otherwise the user says so | Chosen. |

`run` compares with the hash in round 0's record, so deleting `initial.safetensors` no longer skips the check. `init` compares with that file, which `check` and `wait`
compare with the servers. `demo` compares nothing, since its options determine its model.

One departure from "otherwise exit with 2": a run with no trained round starts again from the new model, as before. That needs no guess and loses nothing, and it is the usual
case of a script that is fixed after its first error. A refusal would advise `--resume`, which there is exactly the wrong answer of WRONG-3.

`--resume` does not override the two exact checks of `launch.json`: a changed `--initial-model` file, and an edited script in a finished run.

**Cost.** A script without a seed needs `--resume` to resume, and then nothing checks its weights. Without the option, a blocked worker 0 still blocks the comparison; the notice after 20 s names the option.

**Tests.** `tests/cli/test_resumption.py`.
