# TEST-3: tests were changed after a failure, with no second reader

**Found by** the review of f832a16. A second reader, who wrote none of the tests or fixes, has now read those changes, and every
change to an existing test or harness file from f832a16 to dffda8f.

## Weakened, and restored

| Test | Change | Verdict and action |
|---|---|---|
| `check_average` | The tolerance went from 2% to 3%, and the known update got one largest value per block. | The workload had to change: with equal magnitudes, error feedback legitimately reaches half a step. The tolerance did not. Its worst case of 2.3% added the rounding of trusts to that of values, but no comparison has both. The largest error in 343 rounds under faults was 0.8%. It is 2% again. |
| test_batch_norm.py | Every test moved from round 1 to round 2. | 20 cases failed in round 1, where the first layer is now refitted to their skewed inputs, as WRONG-2's fix intends. But no scripted, compiled or bfloat16 model went through that refit any more. The tests that train a round now run in both, and pass. Those that only calibrate stay in round 2, since the round number decides nothing but the refit. |
| test_regressions.py, `test_leader_adopts_a_record_...` | The harness empties the returning replica, as LOSS-8's fix requires of the operator. | It did so before any round had to commit, so the original stall beside that record would have passed. Three rounds must now commit first. Despite the test's name, the record is given up and not adopted. |
| test_archive.py | An unindexed archive with rounds 0 to 4 and timings to round 1 had to fail `verify`. It now must fail only if the timings are older than `rounds/`. | Weaker, as the product is: f832a16 refused a copy of such an archive, and 0.2.0 accepts it if the copy wrote the timings last. The old case is back as an expected failure of [LOSS-11](loss-11-unindexed-archives.md). The truncated timings in `test_archive_of_an_unfinished_run_...` are right, since the old input is LOSS-11's partial archive. |
| `_orphan_record` in the harness | It waits for the holder to diverge, and empties it. | As strict, but it waited while overlapping faults were in force, which could stall a correct system. The step is now deferred. |

## As strict as before

| Test | Change | Reason |
|---|---|---|
| test_weights.py | Four bounds were restored in df5ac63, and `Fleet` moved to the harness. | All four equal their values before 860898e. `Fleet` only gained tensor sketches. |
| test_model_contents.py | A `tanh` before BatchNorm. | The bias had a gradient of zero, so the assertion that it changes tested rounding. The assertions are the same. |
| `cnn`'s rate and weight decay | Changed in 022f3fc. | That commit changes no test. It tunes the task on seeds 0 to 3, and the baseline has a grid of its own. [minorities.md](../minorities.md) says that the effect under attack was not isolated. |
| test_resume.py | Two generations must differ, where they had to increase. | The order came from the clock, which is LOSS-6. `test_unrelated_resume_does_not_displace_a_running_majority` covers both orders. The orphan test also requires the aggregate now. |
| test_commit_log.py, with dffda8f | The member's monitor is paused, and the damage is repeated until etcd serves it. | Only the setup changed. The first read must still fail on the damage, and the second must return the record. test_stale_servers.py covers the monitor. |
| test_deployment.py, test_documented_commands.py | Bundles have `host.name`, and their file has a revision. | The sets of files and the document are still compared exactly. |
| histories.py, test_parent_chain.py, test_orphaned_record.py | The setup deletes a record before it writes another. | `write_record` no longer overwrites. The resulting files are the same. |
| test_blob_cache.py, builders.py, test_sketch.py, toy_method.py, test_weight_copies.py, test_pacing.py | New methods, fields and parameters. | No existing assertion or default changed. |
| test_simulation.py | Another pattern for a cache file's name. | The file must still exist. |
| defects.py | The unfenced leader renews its lease, and deletes the record that it replaces. | This is the broken server. The checker must still report it with the same message. |
| cluster_files.py | A removed replica is no longer listed again. | Stricter. |

The other changed files only gained tests.

## Outside scripts that no longer reach their trigger

| Bug | The script | The project's tests |
|---|---|---|
| LOSS-3 | Needs two server hosts to commit while one lags, which the fix forbids. | Weaker: they checked the placement, but replaced no host. `test_replacing_the_first_of_two_hosts_...` now does, on real processes, and fails on f832a16. A file that already has two replicas on one of two hosts gets an error from `check`, and is not otherwise protected. |
| HANG-4 | Needs the edited standby to be elected beside an eligible one, which the fix avoids. | Weaker: they let a transient `failed` pass, which ends `wait`, and had no failover. They now reject that state, which fails on f832a16, and kill the leader twice beside an edited standby. |

## Changed by the second reader after a failure

Seed 6302 of the long suite failed `check_quorum` under `median`, whose contributors had never been checked. A worker that scales its
update by -1,000 is included there, so its offset is 1,000 times the usual one. The bound on the offset now scales with that factor, only under
a coordinate-wise rule, and the probe's round count keeps the old bound.

## Changes from dffda8f to b096dee

The second reader of the tests, who wrote none of these changes, read each of them, and ran the doubtful tests' old versions on b096dee.

### Weakened

| Test | Change | Verdict and action |
|---|---|---|
| WRONG-40's test, 0c95ef2 | The bound on the model's norm went from 1 to 2. | The old bound fails: ACCURACY-19's fix took the norm from 0.22 to 1.15. It is back as an expected failure. |
| test_run_identity.py, 55eba80 | The script's vector became a matrix. | With the vector, another seed is refused, a cost of WRONG-63. That case is back as an expected failure of HANG-40. |
| WRONG-32's expected failure on the committed variance | Removed. | It did not cause the divergence, but still fails. Restored. |
| test_batch_norm_inputs.py, fb83013 | A diverged worker's test checks coefficients, not outputs. | The old test fails, as ACCURACY-20 intends. Its check of the outputs is back, after two divergences, and passes. |
| test_second_moment.py, fb83013 | Centered RMSprop and Adamax were dropped. | Restored; they pass. |
| test_schedule_agreement.py, fb83013 | The digest may depend on the initial rate. | Weaker, as the product is. WRONG-12 has the expected failure. |
| test_data_origin.py, 55eba80 | A name that left a loopback address no longer marks a copy. | Weaker, as HANG-65 intends. Both outcomes are asserted. |
| The daemon's test, 19278ec | The daemon ends with the launcher, not with its worker, and within 20 s, not 2. | HANG-68 requires that. The daemon sleeps for 60 s, so a survivor still fails. |
| HANG-30's test, 98a5dda | An expected failure again. | Its fix was undone. It and test_etcd_member.py equal their versions in dffda8f. |

### Wider, because the old check was wrong

| Check | Change | Verdict |
|---|---|---|
| `check_quorum`, 1c864e4 | A scaled update in a median has a scaled bound on its offset. | Needed: at a factor of -1,000 the offset was 362 times the old bound. Smaller errors in that attacker's parameters now pass, but its round and parent hash are checked. dffda8f checked no median. |
| `check_drift_gain`, 0b2024a | It accepts the factor of the parent's fleet or of any later one. | Needed: the old check failed in one run of three, only in the round that adds workers. A stale factor fails from the next round. A future fleet's factor passes in any earlier round, which is wider than necessary. |

test_checker.py now tests the limit of the first exemption, and that of the stale factor.

### As strict as before

| Test | Reason |
|---|---|
| `skip_parent_check` and test_status_order.py, b3a8bfc | The defect also disables the leader's new check, and the checker must give the same message. The mock gained a method. |
| test_resume.py and test_history_order.py, e092efa | Both gained cases, and keep every assertion. The mocked statuses needed the holds that real replicas now report. |
| test_file_revisions.py | The mocked edit has a round. A real replica reports 0 only if it saw no edit. |
| test_commit_log.py | A damaged SQLite head must be replaced and its leader fenced, where an error sufficed. |
| WRONG-12's and WRONG-37's expected failures | They moved, and pass with the same or stricter assertions. |
| test_lost_timings.py, test_orphaned_record.py, test_coordinate_wise.py, test_dominant_shards.py | Mocks and calls follow changed interfaces. |
| `check_liveness` and `Evidence` | Their exemptions need a recorded `resume` that gave up rounds, which no earlier fault has. |
| `wait_for_etcd`, `_list_redundant_replicas`, changes of replicas | Stricter: one cluster id, the oldest sufficient disk, and overlap with other faults. |

### Tests that might fail by chance

`test_commits_are_accurate_from_40_percent_of_the_run` is unchanged. Its final model had the same bytes in 19 runs, three of them with random pauses.
Other instruction sets, two threads, and relative noise of 1e-6 in every step all left its 0.973. The random sketch seed can act only through
the damping, which kept the whole rate for all 2,823 seeds on which the run's updates were replayed.

`test_inputs_that_are_not_centered` with the means -30, 0 and 30 missed its limit on one sketch seed of 40, which is [WRONG-32](wrong-32-site-brightness.md).
That case now has seed 0 and the same limit, and the failing seed is an expected failure. Nobody else has read this change yet.
