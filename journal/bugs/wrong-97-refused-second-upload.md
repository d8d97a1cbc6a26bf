# WRONG-97: a committed contribution was reported as refused

**Found by** the tester of recovery, by reading, and reproduced on processes with a delayed commit. The operator raised `min_local_steps` while a round was committing, and an aggregator restarted.
`finish_round` returned `wrong-steps`, although the round contained the contribution.

**Cause.** The worker sent its slices again to the new aggregator, and took their refusal as final.

**Fix.** After that refusal, the worker waits until any sealed attempt has committed or is abandoned, and compares the committed nonce.

**Cost.** None, since the worker cannot join a sealed attempt anyway.

**Test.** `test_sealed_contribution_is_included_although_its_second_upload_has_too_few_steps` in tests/server/test_outdated_answers.py.
