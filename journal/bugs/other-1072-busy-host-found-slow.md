# OTHER-1072: the workers' uploads made a coordinator count as slow

**Found by** a test of the data path's limits. Three server hosts had equal links of 50 Mbit/s, and sites of 24, 2 and 2 workers. The leader logged "avoiding coordinator-0: 4.4 Mbit/s, against 36.9", and such a verdict ends a term.

**Cause.** A probe's rate included the workers' traffic with the probed process only. The coordinator shares its link with an aggregator.

**Options.** Discarding probes during uploads would let workers prevent every finding. The network interface's counters would also credit another job's traffic, although a host that it saturates is really slow.

**Fix.** The witness adds the workers' traffic with all aggregators and coordinators on the target's host. It reads the other servers outside the timed interval, each by its own clock.

**The same mistake elsewhere.** These came from reading the code, and a model of the links shows the first two.

| Mistake | Fix |
|---|---|
| With two busy hosts and an idle one, the witness is busy. The substitute then has a high rate from its workers alone, and the idle host looks slow. The fix above would have extended that to coordinators. | A finding also needs the witness's own bytes to flow three times faster to the substitute, in the median. Crediting the witness's traffic instead would hide a slow target behind a busy witness. |
| A finding keeps the substitute's rate, which was probed again only once the slow server had doubled its own. After one high sample, or once the whole fleet had slowed, the server stayed avoided. | Every twelfth check, about once a minute, probes the substitute too, and so do the checks after a passed one. |
| With over a tenth of the workers hung, every round started a survey, and the pause after it was at most 5 s. | Only the 1st, 2nd, 4th, ... such round in a row starts one. The limit on the pause doubles while surveys stay due, until they take a fifth of the time. |
| An unexpected exception in the watch ended the coordinator, and could have ended each successor. No input that raises one is known. | Each of its loops is logged and restarted. A refusal or a damaged reply that reaches the campaign ends only the term. A worker logs an exception of its state sender. |

Any other unexpected exception in a term still ends the process, since its state can no longer be trusted. The round's timings are computed after the commit, so a failure there cannot repeat a round.

**Cost.** A probe has two more small requests for each other server of the host. A process that stalls by itself is found later while workers keep another server of its host busy.
While workers saturate a substitute in over half of the probes, a server that is only a few times slower is kept.

**Tests.** `test_link_meter.py`, `test_server_watch.py` and `test_server_verdicts.py` in `tests/server/`.
