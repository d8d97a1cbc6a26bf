# HANG-36: raising `min_local_steps` stalled the run

The tester of the worker raised the key while the quorum needed a slow worker. The worker kept the value of its start, and after `wrong-steps` waited for a commit that needed it. It now reads the value from the leader, again after that refusal, and repeats the round. Cost: it loses that round's steps and its drift correction.

Test: tests/server/test_operator_changes.py.
