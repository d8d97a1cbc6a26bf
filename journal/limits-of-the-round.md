# Loads that the round has held

Measured on one machine, once each, during the development of release 0.8.0. Three sites had a server host each, in network namespaces, on three cores that other runs shared, so the times say little. Sums had 3 bits.
A checker compared every worker's calls with the records, and recomputed some rounds' averages and each contribution's weight in them. `verify` then replayed the run.

| Load | Faults | Result |
|---|---|---|
| 2,586 rounds of 0.1 to 0.9 s; sites of 8, 3 and 1 workers; 400,000 parameters in 20 tensors | 15 kills, pauses, cuts and slow links, and a replica wiped in round 2,303 | No violation, with 399 rounds recomputed. The replica voted 32 s after its host's start, of which 12 s were the start of the process, and had every round after 74 s. No Python server exceeded 224 MB or held over 80 descriptors at the end. |
| 39 rounds of 2 to 5 s; sites of 7, 2 and 1 workers; 20,000 tensors | A paused aggregator, a killed leader, a slow host, a cut site, and a replica wiped in round 27 | No violation, with 3 rounds recomputed. The replica voted and had every round after 13 s. The leader and the largest aggregator peaked at 384 MB. |

**Not run:** 2,500 rounds with 20,000 tensors at once, which would take over an hour on those cores, and a long run with hundreds of workers. The records of such a run were [built artificially](bugs/other-1230-history-in-memory.md).

**What broke:** [a site's return over capped links](bugs/hang-1231-returning-site-stalls-run.md), and [a slow worker with a short retention](bugs/hang-1072-worker-repeats-snapshots.md).
