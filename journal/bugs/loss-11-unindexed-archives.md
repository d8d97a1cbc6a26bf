# LOSS-11: completeness of archives without an index

**Found by** the review in reader-integrity.md. A partial archive of 0.1.0 passed if its timings ran past its rounds,
and a complete one with lost timings failed.

**Cause.** Only a lower bound on the last timed round was checked.

**Fix.** That release appended the timings as its last step. An archive without the final round is incomplete if it has a file of the next round,
or if its timings are absent or end before its last three rounds. Timings that pass its last round are normal for a live run, and count as a truncation only if
`rounds/` changed after them. The error prints the `archive.json` that declares it complete. A replica's directory is exempt. For an archive that passes,
the commands say that its completeness is unknown.

**A first fix that went too far.** Release 0.2.0 accepted any archive whose `timings.jsonl` was newer than `rounds/`. A plain `cp -r` can give an interrupted
extension those times, so it passed, although f832a16 had refused it. Modification times can now only reject an archive.

**What no fix can decide.** Each pair of executions leaves the same names, bytes and order of modification times.

| Files | Complete | Incomplete | Verdict |
|---|---|---|---|
| Rounds 0 to 20, timings to 10 | `archive` ran after a power loss had taken the last timings. | An extension from round 10 was killed after round 20, and `cp -r` copied the timings last. | Rejected, with the way to declare it complete. |
| Rounds 0 to 10, timings to 12 | The run committed two rounds while `archive` copied ten. | A copy of rounds 0 to 12 stopped after round 10, and a copy of that wrote the timings last. | Rounds 0 to 10 verify, as unfinished and of unknown completeness. Rejecting them would reject most archives of a live run. |

The second pair was built with that revision's own `archive`, once with the head read two rounds early, and once by dropping the last two rounds. `diff -r` finds no difference.
Timings have no clock, and that revision read them last, so no number of extra timings proves a truncation. Waiting adds nothing, since a directory is the only input,
and rejecting both breaks the promise that a live run's archive is valid. Repeating `archive` against the run writes the index, and settles it.

**Tests.** `test_*_without_an_index_*` in `tests/inspection/test_archive.py`. The last row's incomplete archive is the expected failure
`test_second_copy_of_a_truncated_archive_*` in `tests/cli/test_first_release_inputs.py`.

## Release 0.3.0: the operator states the last round

No file can decide the two pairs above, so the timings and modification times are no longer read. Every unfinished archive without an index fails `verify`, after its rounds have been checked,
until `verify --last-round N` finds that they end at N and writes the index. `archive` refuses it too, since the copy would get an index that nobody stated, and `export` needs `--round`.
The error does not offer the stored last round as N: that would restate the guess.

**Cost.** One command for each complete archive of an unfinished run of release 0.1.0. The expected failure passes unchanged.
