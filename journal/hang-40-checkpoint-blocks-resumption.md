# HANG-40: a script that loads its own checkpoint cannot resume after an edit

**Found by** the tester of the storage fixes. `run` exits with 2, where f832a16 resumed.

**Cause.** The fix of WRONG-3 attributes the checkpoint's values to the edit.

**Open.** That fix stays, since it replaces a silently wrong model with a refusal. No test shows this yet.
