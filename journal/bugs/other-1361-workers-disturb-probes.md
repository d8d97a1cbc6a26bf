# OTHER-1361: the workers' traffic could decide which server counts as slow

**Partly fixed.** Found by reading the fix of [OTHER-1072](other-1072-busy-host-found-slow.md) against the manual, which said that workers cannot change these measurements. A model of the links shows three ways.

| Workers saturate | Result before |
|---|---|
| The witness or the substitute, during one pair of probes | A server that was five times slower passed, until the next survey, up to five minutes later. |
| The same, during three checks of an avoided server | It was used again. |
| The witness, only while it probes one host | That healthy host was avoided. Earlier entries had called this impossible. It needs the timing of each probe. |

**Cause.** A probe counted the workers' traffic at its target, but not at the witness, and a pair that was limited by that traffic counted like any other.

**Fix.** A probe also reports the workers' traffic on the witness's host. `is_pair_disturbed` tells whether that traffic may have decided a pair, and such a pair is repeated up to six times, over one and a half rounds or 24 s. Honest workers train in that time.
A pair that stays disturbed never counts against the suspect. A pair in which the suspect is fast, or in which the workers have the smaller share of the link, is not repeated.

| Other option | Why not |
|---|---|
| Stop reading from and writing to the workers during a probe | The kernel goes on receiving until each connection's buffer is full, and a worker may have 96, so a short stop frees nothing on a slow link. A long one ends connections after 6 s, and makes honest uploads late. Not built. |
| Change to an idle witness | With three hosts, one busy host leaves no idle pair. |

**Cost.** While uploads saturate one host and another is idle, a survey has up to six more pairs of probes for each idle server, and takes up to 24 s longer for it (computed). The rounds do not wait for it.

**What stays open.** Workers that saturate the witness or the substitute for that whole time still hide a server that is only a few times slower. Their budgets limit how long they can do that.

**Tests.** The tests named `test_workers_that_saturate_...` in `tests/server/test_server_verdicts.py`. Eight cases fail without the fix, and one is an expected failure.
