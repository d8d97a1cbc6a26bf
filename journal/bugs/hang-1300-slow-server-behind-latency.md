# HANG-1300: a slow aggregator of a distant site was not found

**Found by** [the whole job](../whole-job.md#with-unequal-sites-after-the-speed-work), on real machines. One of a site's two aggregators had 10 Mbit/s. For the two minutes that this lasted, all 48 workers of the site missed every round, and spares replaced 37 of them. Three repetitions in other sites took 27 to 44 s to reach a finding.

**Cause.** I first guessed that the saturated link failed every probe. Printing each probe of a survey on that cluster showed three causes, none of which exists on one machine without latency:

| Observation | Effect |
|---|---|
| With two hosts in a site, the witness is in another site. Its first probe of the healthy substitute gave 6, 23 and 40 Mbit/s, and the later ones 110 to 160. | The comparison uses the substitute's worst probe against three times the suspect's best, 8 to 19 Mbit/s, so it ended at once. |
| About one probe of the slow host in eight exceeded a request's timeout. | That ended the comparison too, which needs six. |
| In the survey's first pass, the slow host is the witness of its neighbor. | A failed probe removed either from the candidates, so another site's aggregator became the substitute. |

Each miss costs more than the last, since incomplete rounds start a survey only at 1, 2, 4, 8 and so on.

**Fix.** A comparison discards its first probe of the substitute, and continues after two failed probes. A server whose first probe fails is a suspect, and stays a possible substitute. With these changes, the first survey found the 80 ms site's aggregator, after 28 s.

**Cost.** One more probe, about 0.8 s, for each suspect. A suspect that is cut from its witness prolongs a survey by up to three timeouts.

**Limit.** Across 80 ms, a probe of half a second measured a link of 500 Mbit/s as 60 to 180. So a distant site's aggregator with more than about 20 Mbit/s can stay in use if the site has only two.

**Tests.** `test_new_connection_to_the_substitute_hides_no_slow_host` and `test_slow_host_is_found_although_some_of_its_probes_fail`.
