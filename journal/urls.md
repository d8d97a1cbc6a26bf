# A URL is never a path

**Problem.** `archive run s3://models/night` wrote a local directory `s3:`, reported success, and `verify` of the same URL passed. An operator would then give back the only disks.
`export`, `report`, `--output-directory` and `run.data_directory` did the same.

**Cause.** `Path("s3://models/night")` is the valid relative path `s3:/models/night`.

| Option | Verdict |
|---|---|
| Check in `archive` and `export` | It leaves the other path parameters, the cluster file and the API. |
| Check for `://` | A `Path` has already collapsed the two slashes, so `client.archive(Path(url))` would pass. |
| Check where files are written | Paths are absolute by then, and look like any directory with a colon. The lock file or the model would already exist. |
| Refuse every colon | Directories named after a time, such as `2030-01-31T06:00`, are common. |
| One parser at every entry, which refuses `scheme:/` at the start and `://` anywhere | The first version. A tester's `s3:bucket/key`, as rclone writes it, was still a local directory. |
| The same for `scheme:` before anything but a digit | Chosen. `night-06:00` stays a path. |

A directory that an earlier release wrote under `s3:` opens as `./s3:/models/night`. `Path` drops the leading `./`, so the parser returns such a path as an absolute one, which passes a second check.
The error names only the scheme, since a URL can hold a password.

Since 0.4.0, archives and exported models can be at [real URLs](object-storage.md). Every other path, and every form but `scheme://`, is refused as before.

**Limit.** A path that a program has joined, as `Path("out") / url`, has lost both signs. It is the local path that it appears to be.

**Test.** `tests/cli/test_urls.py` finds the path parameters of all commands by their annotations, so a new option without the parser fails it.
