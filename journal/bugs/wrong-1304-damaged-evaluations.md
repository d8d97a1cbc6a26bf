# WRONG-1304: an archive's damaged evaluation passed `verify` and the gate

**Found by** a test of the operator's commands. One flipped bit turned an accuracy of 0.003 into 0.803, and `export` wrote the rejected model.

**Cause.** The index had only the number of evaluations.

**Options.** One hash of the file fails once an evaluator of the archive appends its own lines, and cannot say which lines to keep in a repair. A hash of each line can.

**Fix.** The index has each archived line's hash, 19 bytes a line. `archive` repairs a damaged file by dropping every line that the index does not name.

**Cost and limits.** Such a repair also drops the lines of an evaluator that ran on the archive, which has to run again. Those lines, the replicas' copies and earlier releases' archives have no hashes.

**Test.** `test_damaged_evaluation_of_an_archive_is_reported_and_repaired`.
