# HANG-60: a failed `resume` left holds behind

**Found by** the tester of the record. `resume` timed out on a replica that was catching up, and said that no round was given up. The run then committed nothing
until the command was repeated.

**Cause.** The hold waited for the chain's lock. The release found no hold and returned, and the hold was stored afterwards.

**Fix.** A replica remembers the releases that it has received, and refuses their holds. A release also takes the lock, so it follows a hold that is being written.

**Test.** `test_hold_that_is_delayed_past_its_release_is_not_stored`.
