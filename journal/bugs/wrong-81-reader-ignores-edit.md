# WRONG-81: an exporter reported `no-leader` for a healthy run

**Found by** the tester of the operator's tools. `metrics` was open on the next night's file when the operator edited its hosts and `rounds`,
before any server started. The exporter ignored that edit and every later one.

**Cause.** Readers compared the fixed settings with the first version of the file that they saw, as servers and workers do. Those refuse to
start unless that version fits round 0; a reader may start earlier.

**First attempt.** A reader adopted every valid version. The retester of the core showed that `run` then enforced the `finish_by` of an edit that the servers ignored.

**Fix.** A reader adopts every valid version until a server has answered it.

**Cost.** None.

**Test.** `tests/inspection/test_edit_before_start.py`.
