# WRONG-1305: an archive of one replica's directory dropped the gate's floor

**Found by** a test of the operator's commands. It archived a stopped server's directory, and `export` wrote a model of 27% that `gate.min_accuracy` had rejected.

**Cause.** WRONG-1011's fix recognized a replica's directory by its files, and not by the fact that matters: the source has no cluster file.

**Fix.** A model passes the gate only where the `[gate]` table can be read. Elsewhere `export` asks for the cluster file or for `--round`.

**Test.** `test_archive_of_one_replica_does_not_pass_the_gate_without_its_settings`.
