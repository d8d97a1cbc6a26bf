# What a reader may return, and what it may replace

Three faults had one cause: a reader trusted what it found without comparing it with what it knew.

## The parent chain

`follow_commits` yielded a round that was no child of the previous one. The client only checked that the head's number
never fell, so a fork or another run passed as soon as it had caught up.

| Option | Verdict |
|---|---|
| Compare the run id | It catches another run, but not a fork. |
| Reread the known head after each read | One extra record, but two reads can come from two replicas with different histories. |
| Link every record to the known ones, reading any gap | Chosen. |

The client keeps the commits of one contiguous range. A head that is k rounds ahead costs k records, and a follower reads
those anyway. Two reads are not linked, on purpose. The manifest behind `get_model` is covered by the model hash, and linking
it would read the whole run for every export. In an archive, a read by round number does not read the head first. With
either link, one damaged record would make intact rounds impossible to export.

## Archives

`verify` exited 0 on a copy that was interrupted at round 10 of 80, because a prefix of a chain is a valid chain.

| Option | Verdict |
|---|---|
| Fail unless the last round is final | It rejects the archives of live and failed runs. |
| Write a marker after the copy | An interrupted copy then looks like a complete one from the release without markers. |
| Copy to a temporary directory and rename it | An archive could not be extended in place. |
| Write the intended last round before the copy | Chosen. It also catches a later partial copy of the directory. |

An archive without that index is complete if it ends in the final round. Otherwise the timings decide: the older writer
stored them after the rounds, so they stop short in an interrupted copy. This is a heuristic. It misses an extension that was
interrupted within two rounds, and it rejects an archive whose last three timings were lost in a crash.
Timings past the last record were accepted at first, so a partial copy of such an archive passed. They are now refused. The older writer also left
them if a live run committed during the copy; that archive lacks committed rounds too, and `export` still reads it.

A second `archive` now rereads every stored file. That costs one sequential read of the archive, and no network traffic.

## Exports

`export` checked only that the target looked like a safetensors file. Refusing every existing file would break scripts that
refresh one file as the run advances. A run id in the metadata would not recognize older exports, or notice a file that
was fine-tuned with its metadata kept. The chosen rule hashes the file's tensors and compares them with this run's record of
the round that the file names. A file that passes can be exported again, so nothing is lost. An older round never replaces
a newer one, because `model.safetensors` would then contradict `summary.json`.
