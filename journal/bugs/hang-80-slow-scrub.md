# HANG-80: on busy cores, damage stayed unrepaired for minutes

**Found by** the long fault suite, seed 6204. A deleted aggregate of round 5 was still missing after 160 s, in a run of 180 rounds.

**Cause.** After each round, the scrub sleeps for 19 times the wall time of its reads. That included the thread's waits for a core and for the
GIL. A round took 9 ms to verify in an idle process, so 0.2 s with its sleep, but the replica needed 0.5 to 0.9 s. An earlier fix had
left out only the wait for the event loop.

**Fix.** The reads count for at most their CPU time plus the time that a disk of 200 MB/s needs.

**Cost.** On a slower disk the scrub takes more than a twentieth of the time: at 50 MB/s, about a sixth (computed).

**Test.** `test_scrub_does_not_multiply_its_waits_for_a_busy_core` in `tests/server/test_repair.py`.
