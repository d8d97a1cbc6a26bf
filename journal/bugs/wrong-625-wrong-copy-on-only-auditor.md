# WRONG-625: a wrong copy of a shard on its only auditor convicts an honest worker

**Open, and no fix exists.** [faulty-auditors.md](../faulty-auditors.md) has how it showed and the options.

**Proof.** Let the auditor hold the shard B, and the worker train on A. In one history A is the true shard, and the auditor's copy is wrong. In the other B is true, and the worker is an attacker that has flipped labels. Every process has the same files and messages in both, so a rule that convicts the second convicts the first.
A digest from the worker at its start does not help, since the attacker sends that of A. Only another source of the shard tells the two apart. A second auditor is one, and refutes the first. A spare is another: once it is convicted too, the index gets no further spare, and `pardon` restores it.

The same holds for a script that differs in a replay only on some workers or in some rounds: the worker runs one function and the auditors another, which is what an attack is.

**Test.** The expected failure `test_single_auditor_with_a_wrong_copy_of_one_shard_convicts_nobody` in tests/server/test_faulty_auditors.py.
