# Bugs

Each file has one bug's cause and its fix. [Known issues](../../docs/known-issues.md) lists those that are still open.

## Lost data

- [LOSS-1: `reset-etcd` left two etcd clusters](loss-1-two-etcd-clusters.md)
- [LOSS-2: a live launcher overwrote the next run in its directory](loss-2-forgotten-launcher.md)
- [LOSS-3: one of two server hosts held a majority of the replicas](loss-3-one-host-majority.md)
- [LOSS-4: a `resume` that failed had given the rounds up](loss-4-failed-resume.md)
- [LOSS-5: restored hosts forgot the added replicas](loss-5-added-replicas-forgotten.md)
- [LOSS-6: a clock ordered two uses of `resume`](loss-6-resume-order.md)
- [LOSS-7: `verify` passed a backup without aggregates](loss-7-verify-backup.md)
- [LOSS-8: the only copy of a given-up round was deleted](loss-8-given-up-round-deleted.md)
- [LOSS-9: old cluster files lowered a raised quorum](loss-9-old-cluster-files.md)
- [LOSS-10: replicas with different damaged records never repaired each other](loss-10-scattered-damage.md)
- [LOSS-11: completeness of archives without an index](loss-11-unindexed-archives.md)
- [LOSS-12: records and acknowledgements that outlived the log or a disk](loss-12-delayed-acknowledgements.md)
- [LOSS-13: the scrub missed damage beneath cached files](loss-13-scrub-page-cache.md)
- [LOSS-14: `verify` of a backup read the original's data disk](loss-14-external-data-directory.md)
- [LOSS-20: a `resume` that was left on one replica gave up later rounds](loss-20-overtaken-resume.md)
- [LOSS-21: an etcd member that skipped a swap was a stale witness](loss-21-stale-witness.md)
- [LOSS-22: restored hosts forgot a replacement](loss-22-replacement-forgotten.md)
- [LOSS-23: old disks went on from before the round that `resume` had kept](loss-23-rounds-before-resume.md)
- [LOSS-24: an automatic reset of etcd forked the run](loss-24-automatic-reset.md)
- [LOSS-25: an overtaken `resume` counted again after a second lost disk](loss-25-overtaken-resume-and-empty-disk.md)
- [LOSS-26: an old image of the first host committed through SQLite, beside etcd](loss-26-sqlite-beside-etcd.md)
- [LOSS-27: a growth from one host left a majority of the replicas on it](loss-27-majority-on-the-first-host.md)
- [LOSS-28: servers without their data directory started the run again](loss-28-missing-data-directory.md)
- [LOSS-29: a replaced host answered for its replacement](loss-29-replaced-replica-answers.md)
- [LOSS-30: an edit that replaced every replica started the run again](loss-30-unlisted-rounds.md)
- [LOSS-31: an outdated head marker outvoted a newer one](loss-31-outdated-marker.md)
- [LOSS-32: a first host that kept only an etcd member did not stop a second round 0](loss-32-etcd-only-host.md)
- [LOSS-33: moved replicas replaced rounds although `init` had said that they wait](loss-33-moved-replicas.md)
- [LOSS-34: a moved run went on from a lagging replica](loss-34-lagging-former-host.md)
- [LOSS-40: head markers were compared across unordered generations](loss-40-marker-of-another-resume.md)
- [LOSS-60: one wiped former host let a moved run start again](loss-60-wiped-former-host.md)
- [LOSS-61: a run that moved back went on from its old directories](loss-61-return-to-former-hosts.md)
- [LOSS-62: a `resume --round 0` from before a move started the run again](loss-62-resume-before-a-move.md)
- [LOSS-63: one edit moved two of three replicas beside a lagging third](loss-63-majority-moved-at-once.md)
- [LOSS-70: `run` committed rounds again from an older data directory](loss-70-outdated-local-data.md)
- [LOSS-1001: a second machine under a live server's name forked the run](loss-1001-same-name-host-forks-run.md)
- [LOSS-1002: a confirmed drain or revocation was on one host only](loss-1002-change-on-one-host.md)
- [LOSS-1003: `init` moved a replica while another was behind](loss-1003-move-ignores-lagging-replica.md)
- [LOSS-1004: two moved hosts and an emptied third started the run again](loss-1004-moves-start-a-new-run.md)
- [LOSS-1010: `run --set run.initial_model=FILE` overwrote that file](loss-1010-overwritten-initial-model.md)
- [LOSS-1011: `shuffle` deleted source files that were linked into its output](loss-1011-linked-shuffle-source.md)
- [LOSS-1012: a forgotten `archive --follow` wrote into the next run's archive](loss-1012-follower-writes-into-next-archive.md)
- [LOSS-1013: a repeated `archive` made a verified backup unreadable](loss-1013-repeated-archive-invalidates-backup.md)
- [LOSS-1014: `archive --follow` and `wait` succeeded after the only copy of a round was lost](loss-1014-lost-round-is-not-reported.md)
- [LOSS-1015: the only copy went to a new bucket or to `./localhost/`, and an export hid an archive](loss-1015-url-names-another-location.md)
- [LOSS-1016: a repeated `run` moved the user's files out of `run.data_directory`](loss-1016-moved-dataset.md)
- [LOSS-1130: `init` moved a stopped replica while another was behind](loss-1130-move-of-a-stopped-host.md)
- [LOSS-1160: the first round after a second host was added could be on one host](loss-1160-round-after-added-host.md)
- [LOSS-1250: replacing a second disk during a copy can destroy a round's last copy](loss-1250-second-replaced-disk.md)
- [LOSS-1300: a superseded version of the cluster file let one host resume](loss-1300-superseded-version-allowed-resume.md)

## Wrong results

- [WRONG-1: a rate that rises inside a round destroys a BatchNorm network](wrong-1-rising-rate.md)
- [WRONG-2: a warm start on other inputs is destroyed](wrong-2-warm-start.md)
- [WRONG-3: a corrected script resumed from the refused script's model](wrong-3-stale-initial-model.md)
- [WRONG-4: a second cluster file was the same run](wrong-4-second-cluster-file.md)
- [WRONG-5: an optimizer's checkpoint is decayed twice](wrong-5-optimizer-checkpoint.md)
- [WRONG-6: a LambdaLR in steps that ends above zero is counted in rounds](wrong-6-lambda-in-steps.md)
- [WRONG-7: BatchNorm silently trains on local statistics](wrong-7-bypassed-batch-norm.md)
- [WRONG-8: an empty batch commits a variance of 0](wrong-8-empty-batch.md)
- [WRONG-9: one straggler made finish_by discard most steps](wrong-9-straggler-pace.md)
- [WRONG-10: the leader's own file set `finish_by`](wrong-10-pacing-from-leaders-file.md)
- [WRONG-11: a nested scheduler stops after one NaN](wrong-11-nested-scheduler.md)
- [WRONG-12: assigned rates and differing schedules pass](wrong-12-assigned-options.md)
- [WRONG-13: optimizers that write their weights back pass](wrong-13-write-back.md)
- [WRONG-14: an upgrade kept the old release](wrong-14-version.md)
- [WRONG-15: files of 0.1.0 pinned the outer gain in new runs](wrong-15-pinned-outer-gain.md)
- [WRONG-16: a run that stopped after a snapshot round looked damaged](wrong-16-missing-snapshot.md)
- [WRONG-17: an interrupt before the export led to a new run](wrong-17-interrupted-export.md)
- [WRONG-18: a stale `failure.txt` made a healthy run look failed](wrong-18-stale-failure-file.md)
- [WRONG-19: single workers decided the exit code and the sync time](wrong-19-claimed-outcomes.md)
- [WRONG-20: `status` went back, or counted by the cluster file](wrong-20-status.md)
- [WRONG-21: a new leader went on from an older filter state](wrong-21-older-filter-state.md)
- [WRONG-22: a restarted worker replays its first batches](wrong-22-replayed-batches.md)
- [WRONG-23: a module that caches is evaluated with stale weights](wrong-23-cached-evaluation.md)
- [WRONG-24: validation counts against the step rate](wrong-24-validation-pauses.md)
- [WRONG-25: smaller faults of the worker](wrong-25-worker-review.md)
- [WRONG-26: adding workers lowered the default quorum](wrong-26-added-workers-lower-quorum.md)
- [WRONG-27: readers took a stale or foreign directory for the run](wrong-27-stale-directories.md)
- [WRONG-28: a standby's outdated file revoked a worker](wrong-28-stale-file-revokes.md)
- [WRONG-29: replaced replicas lost the timings](wrong-29-lost-timings.md)
- [WRONG-30: live replicas reported damage as an outage](wrong-30-damage-as-outage.md)
- [WRONG-31: new runs kept `_orig_mod`](wrong-31-compile-prefixes.md)
- [WRONG-32: BatchNorm diverges when the inputs are not centered](wrong-32-site-brightness.md)
- [WRONG-33: a restarted BatchNorm run diverges](wrong-33-restarted-batch-norm.md)
- [WRONG-34: a checkpoint from inside a round freezes the rate](wrong-34-scheduler-checkpoint.md)
- [WRONG-35: a scheduler stepped every fifth step is accepted](wrong-35-missing-scheduler-calls.md)
- [WRONG-36: a wrapped loader never reshuffles](wrong-36-wrapped-loader.md)
- [WRONG-37: fleet BatchNorm fails with tiny batches and rounds](wrong-37-tiny-batches.md)
- [WRONG-38: a late `wait` exported a failed run](wrong-38-late-wait.md)
- [WRONG-39: `run` started anew while its data disk was not mounted](wrong-39-unmounted-data.md)
- [WRONG-40: a healthy run on IID shards exited with code 8](wrong-40-converged-run-degraded.md)
- [WRONG-41: a lowered rate is replaced by a checkpoint's initial rate](wrong-41-lowered-rate.md)
- [WRONG-42: a raised quorum fell back at a change of leader](wrong-42-quorum-lost-at-failover.md)
- [WRONG-43: `get_status` was one round behind `get_head`](wrong-43-status-behind-head.md)
- [WRONG-44: `archive` omitted the timings on a slow link](wrong-44-slow-timings.md)
- [WRONG-45: an edit of `[[workers]]` changed the sites in the summary](wrong-45-edited-sites.md)
- [WRONG-46: `status` named a replica that had returned](wrong-46-returned-replica.md)
- [WRONG-47: pauses keep `finish_by` from shortening the rounds](wrong-47-pauses-and-finish-by.md)
- [WRONG-48: `--finish-by` misread some times](wrong-48-finish-by-parsing.md)
- [WRONG-49: repeating `run` after its deadline exported a failed run](wrong-49-late-run.md)
- [WRONG-60: a flipped bit in the commit log revoked another worker](wrong-60-damaged-revocation.md)
- [WRONG-61: an exporter reported `no-leader` for the next night's run](wrong-61-exporter-across-runs.md)
- [WRONG-62: the exporter reported `no-leader` while rounds committed](wrong-62-exporter-during-failover.md)
- [WRONG-63: replaced pretrained weights were taken for another seed](wrong-63-replaced-weights.md)
- [WRONG-64: repeated rounds shorten the last ones](wrong-64-repeated-rounds.md)
- [WRONG-65: a checkpoint from a warm-up's first position is taken for an assigned rate](wrong-65-warm-up-checkpoint.md)
- [WRONG-66: a checkpoint with a tensor as its rate passed for an assigned rate](wrong-66-tensor-rate.md)
- [WRONG-67: BatchNorm after a ReLU exported a model at chance](wrong-67-dead-channels.md)
- [WRONG-70: a cut-off replica made `export` report damage after `resume`](wrong-70-given-up-records.md)
- [WRONG-75: a slow resumption left a partial data cache](wrong-75-killed-probe.md)
- [WRONG-76: a replaced multi-label head passed for another seed](wrong-76-multi-label-head.md)
- [WRONG-77: an even number of workers made BatchNorm's buffers drift](wrong-77-lower-median.md)
- [WRONG-78: the order of registration exempted a hidden BatchNorm layer](wrong-78-registration-order.md)
- [WRONG-79: a later deadline started a new run instead of exporting the last round](wrong-79-final-round-during-export.md)
- [WRONG-80: `workers` reported a missed deadline for a finished run](wrong-80-overdue-after-final-round.md)
- [WRONG-81: an exporter reported `no-leader` for a healthy run](wrong-81-reader-ignores-edit.md)
- [WRONG-82: the leader of a replaced etcd cluster reported an old head](wrong-82-status-from-a-replaced-log.md)
- [WRONG-83: timings of given-up rounds replaced those of the committed ones](wrong-83-given-up-timings.md)
- [WRONG-84: `wait` exported a diverged run after a reboot](wrong-84-failed-run-exported.md)
- [WRONG-85: `check` confirmed settings that the run ignores](wrong-85-check-ignores-round-zero.md)
- [WRONG-86: after a cleanup, the next night's command returned the previous model](wrong-86-deleted-rounds.md)
- [WRONG-87: `workers` exited with 0 although its scripts had left the run without a quorum](wrong-87-early-exit.md)
- [WRONG-88: steps that were assigned to an ArrayWorker were lost](wrong-88-assigned-arrays.md)
- [WRONG-89: a restart lost a raised quorum, or a run's failure](wrong-89-open-round-state.md)
- [WRONG-90: a scheduler's checkpoint gave the wrong momentum](wrong-90-scheduled-momentum.md)
- [WRONG-91: a restart discarded the batches of a queue](wrong-91-skipped-queue.md)
- [WRONG-95: a deposed leader refused a revocation that its successor applied](wrong-95-refusal-from-a-deposed-leader.md)
- [WRONG-96: a leader from before `resume` ended current workers](wrong-96-leader-from-before-resume.md)
- [WRONG-97: a committed contribution was reported as refused](wrong-97-refused-second-upload.md)
- [WRONG-100: the exporter reported a deleted archive as `archived`](wrong-100-deleted-archive.md)
- [WRONG-105: a BatchNorm layer of a minority never got statistics](wrong-105-minority-layer.md)
- [WRONG-106: `set_epoch` missed the sampler inside `sampler=BatchSampler(...)`](wrong-106-nested-sampler.md)
- [WRONG-107: the capture's variables overrode a wrapper's defaults](wrong-107-capture-environment.md)
- [WRONG-108: NaN stayed in an optimizer's parameter groups](wrong-108-group-state.md)
- [WRONG-109: `export` gave a model that remained from another archive](wrong-109-overlaid-archives.md)
- [WRONG-110: `run` resumed a dated backup](wrong-110-dated-backup.md)
- [WRONG-111: the next night's command exported the last night's model](wrong-111-pending-export-after-deadline.md)
- [WRONG-112: `check` judged a site's loss by the wrong quorum](wrong-112-check-quorum.md)
- [WRONG-113: count columns beside a ReLU branch were taken for dead channels](wrong-113-count-columns.md)
- [WRONG-114: a backbone that was unfrozen later kept buffers that did not fit](wrong-114-unfrozen-backbone.md)
- [WRONG-115: `status` omitted a removed replica that the run still counted](wrong-115-removed-replica.md)
- [WRONG-116: a validation in every few rounds made a run miss `finish_by`](wrong-116-periodic-validation.md)
- [WRONG-117: `check` passed although the rounds did not fit on a shared file system](wrong-117-shared-file-system.md)
- [WRONG-118: a resumed run ignored a changed unseeded buffer](wrong-118-unseeded-buffer.md)
- [WRONG-119: readers took the old files under a mount point for the head](wrong-119-stale-mount-point.md)
- [WRONG-120: a warm start noticed a misfit only in the first registered layer](wrong-120-reinitialized-layers.md)
- [WRONG-121: `verify` passed a backup with one of three replicas](wrong-121-partial-backup.md)
- [WRONG-122: a run counted as failed while its repeated command compared the initial model](wrong-122-failed-during-resumption.md)
- [WRONG-123: a site that was added late and never delivered only caused a warning](wrong-123-late-site.md)
- [WRONG-124: a recovering leader reported no revoked and no connected workers](wrong-124-status-during-recovery.md)
- [WRONG-130: a failure returned after all replicas had stopped](wrong-130-ended-failure.md)
- [WRONG-131: `resume` reported success although no round could commit](wrong-131-resume-on-one-host.md)
- [WRONG-140: `archive` copied an edit that the run had ignored](wrong-140-ignored-edit-in-archive.md)
- [WRONG-141: `workers` killed an evaluation after training, and exited with 0](wrong-141-killed-post-processing.md)
- [WRONG-160: a late restart ruined BatchNorm on inputs with a large mean](wrong-160-restart-off-center.md)
- [WRONG-170: a failed run was exported after an interrupted retry](wrong-170-interrupted-retry.md)
- [WRONG-171: `check` counted a revoked worker until the next commit](wrong-171-check-unrecorded-revocation.md)
- [WRONG-172: an interrupted `get_model` damaged the next call's model](wrong-172-interrupted-get-model.md)
- [WRONG-173: a new run's `wait` exported the previous run's model](wrong-173-bundle-over-running-server.md)
- [WRONG-174: `pullpush_left_out_workers` was 0 while all servers were down](wrong-174-left-out-metric.md)
- [WRONG-180: a run's failure was forgotten although one replica never stopped](wrong-180-forgotten-failure.md)
- [WRONG-200: `workers` took a run for finished after `resume` had given up its final round](wrong-200-final-round-given-up.md)
- [WRONG-201: one outdated bundle fixed the settings of a new run](wrong-201-outdated-first-leader.md)
- [WRONG-202: an aggregator's restart failed a healthy run as diverged](wrong-202-recovered-divergence.md)
- [WRONG-203: a retried upload was refused, although its first copy was committed](wrong-203-retry-after-raised-minimum.md)
- [WRONG-220: `run` resumed the original of a run that had gone on in a numbered copy](wrong-220-run-continued-in-copy.md)
- [WRONG-221: `wait` exported a failed local run after an interrupted retry](wrong-221-wait-after-killed-retry.md)
- [WRONG-222: the operator's reader took old files in an absolute data directory for the head](wrong-222-markers-of-another-directory.md)
- [WRONG-223: `check` passed without comparing round 0](wrong-223-check-before-round-zero.md)
- [WRONG-224: `verify` took a pending snapshot for damage beside a restored replica](wrong-224-pending-snapshot-of-restored-replica.md)
- [WRONG-225: `summary.json` omitted a revocation after the last round](wrong-225-late-revocation-in-summary.md)
- [WRONG-240: one unscaled batch ruins a BatchNorm model of two workers](wrong-240-outlier-batch.md)
- [WRONG-241: a restart hid the misfit of a backbone that was then unfrozen](wrong-241-restart-before-unfreezing.md)
- [WRONG-242: the order of registration decided whether the inputs were centered](wrong-242-centered-inputs.md)
- [WRONG-243: `convert_sync_batchnorm` inside the loop left layers tied to the worker](wrong-243-converted-in-the-loop.md)
- [WRONG-244: a parameter group that the loop added had another rate after a restart](wrong-244-added-group.md)
- [WRONG-245: a sampler that shuffles without torch replayed its order after a restart](wrong-245-sampler-without-torch.md)
- [WRONG-246: a warm start refits the buffers of the previous night's export](wrong-246-drifted-export.md)
- [WRONG-281: `check` passed a differing cluster file right after the start](wrong-281-check-after-start.md)
- [WRONG-501: an honest drift correction failed its audit at 3 bits](wrong-501-site-sum-rounding.md)
- [WRONG-620: a slow restart suspended an honest worker](wrong-620-long-restart.md), and WRONG-621
- [WRONG-460: a moving average is missed, or reset in every round](wrong-460-average-missed-or-reset.md)
- [WRONG-1001: a host that was replaced under its name gave readers an old head](wrong-1001-same-name-host-serves-old-head.md)
- [WRONG-1002: 3-bit sums removed a small site's update from its round](wrong-1002-small-site-rounded-away.md)
- [WRONG-1003: `init` reported a reverted move as applied](wrong-1003-reverted-move.md)
- [WRONG-1010: with one `run.data_directory`, night 2 returned night 1's model](wrong-1010-shared-data-directory.md)
- [WRONG-1011: `verify` passed an archive without its cluster file, and `export` dropped the gate's floor](wrong-1011-verify-ignores-cluster-file.md)
- [WRONG-1012: a shuffle silently dropped samples](wrong-1012-dropped-samples.md)
- [WRONG-1020: a metric's margin followed the untrained model](wrong-1020-gate-margin.md)
- [WRONG-1021: `export` wrote the model that `wait` had rejected](wrong-1021-export-skips-gate.md)
- [WRONG-1022: `export --best` wrote round 0, and ignored the floor](wrong-1022-export-best.md)
- [WRONG-1023: overruling the gate once turned it off for all later nights](wrong-1023-inherited-override.md)
- [WRONG-1024: repeating `wait --evaluator` turned a rejection into a pass](wrong-1024-repeated-wait.md)
- [WRONG-1025: the evaluator's class order, and untrained two-class networks](wrong-1025-evaluator-classes.md)
- [WRONG-1030: the smaller shards got no random audit](wrong-1030-small-shards-never-audited.md)
- [WRONG-1031: the only holder of a new class lost its weight and its index](wrong-1031-new-class-holder-replaced.md)
- [WRONG-1032: workers with the weight 1e-12 counted toward Q](wrong-1032-quarantined-workers-in-quorum.md)
- [WRONG-1033: after a worker was added, honest hosts were convicted](wrong-1033-added-worker-convicts-hosts.md)
- [WRONG-1034: a replay ran other kernels than the worker, which was convicted](wrong-1034-replay-runs-other-kernels.md)
- [WRONG-1035: a cut or slow link to an auditor retired the workers behind it](wrong-1035-cut-or-slow-auditor-link.md)
- [WRONG-1036: spares replaced hosts that had recovered, were new or were just pardoned](wrong-1036-spares-replace-healthy-hosts.md)
- [WRONG-1037: an accusation never ended while the second auditor was down](wrong-1037-absent-second-auditor.md)
- [WRONG-1038: a failover forgot a mismatch, and an absent auditor's environment](wrong-1038-failover-forgets-audits.md)
- [WRONG-1039: with auditors, two DataLoaders get the same order and augmentation](wrong-1039-one-seed-for-two-loaders.md)
- [WRONG-1040: attackers that ignored requests for their states kept their weight](wrong-1040-silent-attackers.md)
- [WRONG-1041: attackers that failed audits on purpose cost three points](wrong-1041-repeated-alerts.md)
- [WRONG-1042: a false update in the last round is never audited (open)](wrong-1042-last-round-strike.md)
- [WRONG-1043: one NaN sample used up every spare](wrong-1043-nan-sample-uses-spares.md)
- [WRONG-1050: BatchNorm's momentum was read between batches](wrong-1050-momentum-between-batches.md)
- [WRONG-1051: a few bad batches damaged BatchNorm's buffers for good](wrong-1051-bad-batches.md)
- [WRONG-1052: what a script wrote between epochs was discarded](wrong-1052-discarded-changes.md)
- [WRONG-1053: equally seeded transforms for inputs and masks get different seeds](wrong-1053-paired-generators.md)
- [WRONG-1054: a change of the dataset or of `collate_fn` at an epoch's start does not take effect](wrong-1054-stale-loader.md)
- [WRONG-1055: every night draws the same samples, and a restart can repeat batches](wrong-1055-repeated-samples.md)
- [WRONG-1056: a moving average has random weights after a restart](wrong-1056-average-unknown-after-restart.md)
- [WRONG-1057: epochs are omitted or repeated, and nested `unfreeze` depends on the order](wrong-1057-omitted-epochs.md)
- [WRONG-1058: a function's schedule of the wrong length is accepted, and timm's ignores its unit](wrong-1058-schedule-length-and-unit.md)
- [WRONG-1059: the trainers' own counters do not follow the run](wrong-1059-counters-of-the-trainers.md)
- [WRONG-1060: label smoothing under `AdjustedLoss` cost 11 points](wrong-1060-label-smoothing.md)
- [WRONG-1061: a warm-up from a rate near zero blows up the drift correction](wrong-1061-correction-in-a-warm-up.md)
- [WRONG-1062: master weights undid every commit, and a transposed tie was averaged twice](wrong-1062-master-weights.md)
- [WRONG-1063: class names were not compared behind a wrapper, or between two holders](wrong-1063-hidden-class-names.md)
- [WRONG-1064: a crash in the last round gives exit code 0, and a caught hook error gives 6](wrong-1064-exit-codes-of-late-crashes.md)
- [WRONG-1065: the trial steps of a line search entered BatchNorm's statistics](wrong-1065-line-search.md)
- [WRONG-1101: a look at a rejected run made the gate pass it](wrong-1101-other-metric-overrules-gate.md)
- [WRONG-1102: the preconditioner's pass left cached values in the model](wrong-1102-stale-cache.md)
- [WRONG-1103: a backbone that the loop froze kept moving](wrong-1103-frozen-later.md)
- [WRONG-1104: a parameter that the loop clamps is committed outside its range](wrong-1104-clamped-parameter.md)
- [WRONG-1105: the clip's limit decayed to zero](wrong-1105-clip-decays.md)
- [WRONG-1106: with Adam, outputs of different scales in one layer cost 17 points](wrong-1106-outputs-of-different-scales.md)
- [WRONG-1107: after a kill in the last round, the last checkpoint is an old local model](wrong-1107-last-checkpoint-after-a-late-restart.md)
- [WRONG-1108: with two DDP wrappers, the export keeps their `module.` prefixes](wrong-1108-prefixes-of-nested-wrappers.md)
- [WRONG-1110: an auditor's nearly full disk suspended and retired honest workers](wrong-1110-auditor-disk-suspends-workers.md)
- [WRONG-1111: an earlier audit ended the wait for a worker that was down](wrong-1111-running-audit-ends-deferral.md)
- [WRONG-1112: a returning worker was suspended while it downloaded the model](wrong-1112-slow-rejoin-fails-audit.md)
- [WRONG-1113: a worker with a deferred audit had no weight while its auditor was down](wrong-1113-deferred-audit-outlasts-auditor.md)
- [WRONG-1120: a BatchNorm warm start was never degraded for too few steps](wrong-1120-calibration-hides-missing-steps.md)
- [WRONG-1121: `compare` hid the cost of local steps](wrong-1121-compare-baseline.md)
- [WRONG-1122: a repeated `init --initial-model FILE -- COMMAND` ignored the command](wrong-1122-repeated-init-ignores-command.md)
- [WRONG-1123: a template's quorum was kept for a much larger fleet](wrong-1123-template-quorum.md)
- [WRONG-1124: a checkpoint without BatchNorm's counters lost its buffers](wrong-1124-missing-counter.md)
- [WRONG-1125: an inner table of another length is taken for a change of classes](wrong-1125-inner-table.md)
- [WRONG-1150: `AdjustedLoss` rewrote class indices of the shape [batch, 1]](wrong-1150-labels-with-class-axis.md)
- [WRONG-1131: a replaced machine with most replicas served an old head](wrong-1131-replaced-majority-host.md)
- [WRONG-1140: with long replays, a silent attacker never got a verdict](wrong-1140-long-replays-protect-silent-attacker.md)
- [WRONG-1143: a new environment on all machines suspended honest workers](wrong-1143-upgrade-suspends-honest-workers.md)
- [WRONG-1151: `dataset.set_epoch(epoch)` restarts a stream in every epoch](wrong-1151-stream-restarts-in-each-epoch.md)
- [WRONG-1152: a mean of the last epochs' commits is overwritten](wrong-1152-epoch-mean-overwritten.md)
- [WRONG-1154: probing a scheduler consumes its milestones](wrong-1154-probe-consumes-milestones.md)
- [WRONG-1155: the preview of a schedule causes the side effects of later steps](wrong-1155-preview-has-side-effects.md)
- [WRONG-1156: after a restart, `on_round_start` sees the script's initial model](wrong-1156-start-hook-sees-initial-model.md)
- [WRONG-1157: a restored `requires_grad` skips the code that it guards](wrong-1157-restored-flags-skip-guarded-code.md)
- [WRONG-1260: the checks of a schedule step the script's own inner scheduler](wrong-1260-checks-step-the-real-scheduler.md)
- [WRONG-1261: a restart takes its first step with the initial `requires_grad`](wrong-1261-restart-steps-with-initial-flags.md)
- [WRONG-1262: a loop that calls its sampler's `set_epoch` fails its audits](wrong-1262-sampler-epoch-fails-audits.md)
- [WRONG-1263: a clamp is repeated with the bounds of an earlier step](wrong-1263-stale-clamp-bounds.md)
- [WRONG-1264: `copy_` of a number raises after a step](wrong-1264-observer-raises-on-scalar-copy.md)
- [WRONG-1265: a `LambdaLR` with a bound method is refused](wrong-1265-scheduler-copy-includes-the-trainer.md)
- [WRONG-1266: a stream is reopened although nothing has changed](wrong-1266-stream-reopened-without-a-change.md)
- [WRONG-1267: restoring the flags after the top of the epoch left layers frozen](wrong-1267-late-restoration-freezes-layers.md)
- [WRONG-621: a worker that stops for over a minute just after a pick is suspended](wrong-621-stop-after-a-pick.md)
- [WRONG-625: a wrong copy of a shard on its only auditor convicts an honest worker](wrong-625-wrong-copy-on-only-auditor.md)
- [WRONG-1300: no warning for a worker that lost most of its rounds](wrong-1300-lost-rounds-not-reported.md)
- [WRONG-1301: `index` gave samples to a drained host](wrong-1301-samples-of-drained-host.md)
- [WRONG-1302: the next run kept a quorum that was lowered for a drained fleet](wrong-1302-inherited-low-quorum.md)
- [WRONG-1303: draining a lost site hid its absence](wrong-1303-drained-site-not-degraded.md)
- [WRONG-1304: an archive's damaged evaluation passed `verify` and the gate](wrong-1304-damaged-evaluations.md)
- [WRONG-1305: an archive of one replica's directory dropped the gate's floor](wrong-1305-archive-of-one-replica.md)
- [WRONG-1310: an edit of `shard_sizes` suspended honest workers for a wrong correction](wrong-1310-edited-shard-sizes-reset-workers.md)
- [WRONG-1311: full disks retired honest workers, and the run stayed paused](wrong-1311-full-worker-disk.md)
- [WRONG-1312: a power loss suspended honest workers](wrong-1312-power-loss-loses-states.md)
- [WRONG-1313: a slow uplink cost an honest worker its index](wrong-1313-slow-uplink.md)
- [WRONG-1314: spares replaced honest stragglers](wrong-1314-stragglers-replaced.md)
- [WRONG-1315: a slow aggregator used up every spare](wrong-1315-slow-aggregator-uses-up-spares.md)
- [WRONG-1330: `input_shape` trained weights whose gradients the script masks](wrong-1330-gradient-mask.md)
- [WRONG-1350: the Trainer's `state.epoch` is fractional at an epoch's start](wrong-1350-fractional-epoch.md)
- [WRONG-1351: `unfreeze` trains parameters that the script freezes](wrong-1351-unfreeze-overrides-the-script.md)
- [WRONG-1352: what `on_round_start` writes to the module reaches only rank 0](wrong-1352-start-hook-changes-one-rank.md)
- [WRONG-1353: after a restart, a Trainer's later callback freezes a layer for good](wrong-1353-trainer-freezes-again.md)
- [WRONG-1354: a script that opens its stream between epochs rewinds the worker's pass](wrong-1354-script-rewinds-a-stream.md)
- [WRONG-1355: with a stream, Accelerate stops accumulating after a validation on one batch](wrong-1355-accumulation-stops-with-a-stream.md)
- [WRONG-1356: restoring the settings of earlier epochs broke scripts that were right](wrong-1356-restored-settings.md)
- [WRONG-1306: a scheduler's preview changed modules that were a dictionary's keys](wrong-1306-preview-changed-dictionary-keys.md)
- [WRONG-1307: a scheduler that holds a module changes a copy of it](wrong-1307-scheduler-holds-a-module.md)

## Accuracy

- [ACCURACY-1: the outer step oscillated and ruined an honest run](accuracy-1-outer-oscillation.md)
- [ACCURACY-2: an attack on a small tensor was invisible](accuracy-2-small-tensors.md)
- [ACCURACY-3: one worker set the spread under coordinate-wise rules](accuracy-3-median-spread.md)
- [ACCURACY-4: reversed updates kept much of their weight](accuracy-4-reversed-updates.md)
- [ACCURACY-5: the filter suppressed classes that only a minority holds](accuracy-5-exclusive-classes.md)
- [ACCURACY-6: a tensor that one worker trains never changed](accuracy-6-tensor-of-one-worker.md)
- [ACCURACY-7 and 9: colluding attackers](accuracy-7-collusion.md)
- [ACCURACY-8: attackers with a dominant shard destroyed the model](accuracy-8-largest-shards.md)
- [ACCURACY-13: classes on at most f workers](accuracy-13-classes-of-few-workers.md)
- [ACCURACY-15: adaptive optimizers under skew, and rare embedding rows](accuracy-15-adaptive-optimizers.md)
- [ACCURACY-16: the outer gain ignored a dominant shard](accuracy-16-dominant-shard.md)
- [ACCURACY-17: a restart near the end exported a worse model](accuracy-17-late-restart.md)
- [ACCURACY-18: faulty workers in many small sites set the buffers](accuracy-18-small-sites.md)
- [ACCURACY-19: the damping slowed a stable IID run](accuracy-19-damped-iid-run.md)
- [ACCURACY-20: one non-finite batch turns the fleet's statistics off](accuracy-20-one-bad-batch.md)
- [ACCURACY-21: Adagrad and RMSprop lose their steps for rare features](accuracy-21-rare-features.md)
- [ACCURACY-23: the limits of WRONG-32 ruined Adam under label skew](accuracy-23-adam-limits.md)
- [ACCURACY-24: a small last batch widened the window for good](accuracy-24-small-last-batch.md)
- [ACCURACY-25: one large input column made the others look dead](accuracy-25-small-features.md)
- [ACCURACY-26: Adam lost its steps for rare features](accuracy-26-adam-rare-features.md)
- [ACCURACY-27 and 40: a warm start never learned a new class of a few workers](accuracy-27-new-class-of-one-worker.md)
- [ACCURACY-30: a small fleet lost its honest dominant shard](accuracy-30-honest-dominant-shard.md)
- [ACCURACY-31: the bound on Adam's step slowed ADOPT](accuracy-31-adopt.md)
- [ACCURACY-41: a flipped bit in one aggregator's sketch seed went undetected](accuracy-41-damaged-sketch-seed.md)
- [ACCURACY-42: a higher `max_shard_weight` exempted noise from its test](accuracy-42-noise-under-a-higher-cap.md)
- [ACCURACY-43: with f = 0, one broken worker passed the relaxed clip](accuracy-43-relaxed-clip.md)
- [ACCURACY-44: a shrinking first layer passed the filter again](accuracy-44-large-tensor.md)
- [ACCURACY-45: above 64 workers, the buffers' median was biased downward](accuracy-45-summary-bias.md)
- [ACCURACY-49: with sorted shards, a short run no longer filtered `shrink`](accuracy-49-early-support.md)
- [ACCURACY-50: with sorted shards, workers that began to attack during a run kept their weight](accuracy-50-changed-bias.md)
- [ACCURACY-51: sorted shards in clusters of mixed sizes were filtered](accuracy-51-mixed-clusters.md)
- [ACCURACY-52: a dominant shard that sent zero updates kept its weight](accuracy-52-zero-updates.md)
- [ACCURACY-60: BatchNorm's buffers drift over many warm starts](accuracy-60-buffer-drift.md)
- [ACCURACY-500: the first layer cannot show whether a warm start should keep its buffers](accuracy-500-small-input-shift.md)
- [ACCURACY-622 to SECURITY-627: what audits leave open](accuracy-622-open-audit-limits.md)
- [ACCURACY-622: a late backdoor cost a CNN 4.2 points if auditors read one site](accuracy-622-late-backdoor.md)
- [ACCURACY-623: an attacker with a third of the data costs a short run over two points (open)](accuracy-623-dominant-attacker.md)
- [ACCURACY-624: a warm start learned a class of few workers slowly](accuracy-624-new-class-after-warm-start.md)
- [ACCURACY-1320: attackers that take few steps cost a short run up to 4 points (open)](accuracy-1320-attackers-with-few-steps.md)
- [ACCURACY-1331: the preconditioner slowed short runs](accuracy-1331-preconditioner-slows-short-runs.md)
- [ACCURACY-1332: `AdjustedLoss` cost small fleets accuracy](accuracy-1332-adjusted-loss-in-small-fleets.md)

## Security

- [SECURITY-1: a worker could switch its frame budget off](security-1-uncounted-frames.md)
- [SECURITY-2: a template from an archive admitted a revoked worker](security-2-archived-revocations.md)
- [SECURITY-3: one slow reader kept 64 rounds in an aggregator's memory](security-3-slow-reader.md)
- [SECURITY-4: a worker made every replica log without limit](security-4-replica-log-flood.md)
- [SECURITY-5: f workers set round 1's deadline to a day](security-5-first-deadline.md)
- [SECURITY-6: workers can read keys that are not theirs](security-6-shared-keys.md)
- [SECURITY-7: the upgrade forgot revocations](security-7-upgrade-revocations.md)
- [SECURITY-8: `resume` undid a revocation](security-8-resume-forgets-revocation.md)
- [SECURITY-9: `init --template` ignored servers of an earlier release](security-9-old-servers-up.md)
- [SECURITY-10: a new server's keys reached the workers of its host](security-10-server-on-worker-host.md)
- [SECURITY-11: edits of a cluster file lost its revocations](security-11-shifted-revocations.md)
- [SECURITY-12: an edited template gave the revoked machine a certificate](security-12-edited-template.md)
- [SECURITY-13: two more edits moved a revocation to another machine](security-13-ignored-bundles.md)
- [SECURITY-14: replacing a worker host during a run moved a later revocation](security-14-shift-during-a-run.md)
- [SECURITY-15: a bundle as a template readmitted a revoked worker](security-15-bundle-as-template.md)
- [SECURITY-16: a link or a saved version as a template readmitted a revoked worker](security-16-linked-template.md)
- [SECURITY-20: a run that was restored from its archive readmitted a revoked worker](security-20-restored-archive.md)
- [SECURITY-25: a reset etcd cluster lacked the revocations](security-25-revocation-after-reset.md)
- [SECURITY-35: dropping a host after an incomplete `init` readmitted the revoked machine](security-35-shift-after-incomplete-init.md)
- [SECURITY-36: a template readmitted a worker that another operator machine had revoked](security-36-revocation-from-second-machine.md)
- [SECURITY-780: a pinned round expired while its worker was absent](wrong-620-long-restart.md#security-780-the-wait-also-protected-a-pinned-round)
- [SECURITY-1001: a convicted host got a certificate in the next run](security-1001-convicted-host-admitted.md)
- [SECURITY-1002: a host with only an etcd member got the operator's key](security-1002-etcd-host-gets-operator-key.md)
- [SECURITY-1003: a presigned URL's signature was printed](security-1003-presigned-url-is-printed.md)
- [SECURITY-1132: an outdated summary let a template admit a convicted host](security-1132-outdated-summary.md)
- [SECURITY-626: a forged preconditioner replayed exactly for 16 rounds](security-626-forged-preconditioner.md)
- [SECURITY-1300: the next run gave a revoked host the servers' keys](security-1300-revoked-server-host.md)

## Stalls and crashes

- [HANG-1: a damaged kernel cache stopped every start](hang-1-kernel-cache.md)
- [HANG-2: a name without an answer stalled healthy sites](hang-2-unanswered-lookups.md)
- [HANG-3: a mistyped host name crashed running servers](hang-3-malformed-host.md)
- [HANG-4: a coordinator that could not lead kept the lease](hang-4-ineligible-coordinator.md)
- [HANG-5: a failed run showed as paused after a change of leader](hang-5-failure-lost-at-failover.md)
- [HANG-6: persistent NaN hung a run that had revoked workers](hang-6-divergence-after-revocation.md)
- [HANG-7: etcd kept members that had left](hang-7-stale-etcd-members.md)
- [HANG-8: under median, one cut link stopped the run](hang-8-median-cut-link.md)
- [HANG-9: a lower quorum did not end the filter's pause](hang-9-filter-pause.md)
- [HANG-10: a leader that was paused during `resume` stalled the run](hang-10-leader-from-before-resume.md)
- [HANG-11: a restarted worker crashes if the loader's length raises](hang-11-loader-length.md)
- [HANG-12: a run that stopped inside a commit was unreadable](hang-12-stopped-inside-commit.md)
- [HANG-13: workers behind `timeout` outlived the launcher](hang-13-wrapped-workers.md)
- [HANG-14: `server` and `stop` failed on a host that a replica had left](hang-14-moved-replica.md)
- [HANG-15: a host that was replaced under the same name took part again](hang-15-same-name-host.md)
- [HANG-16: a reverted edit, or a tie among the files, kept a replacement waiting](hang-16-ignored-cluster-files.md)
- [HANG-17: a restart during a replica's removal paused the run](hang-17-restart-during-removal.md)
- [HANG-18: an invalid edit prevented the export](hang-18-invalid-edit.md)
- [HANG-19: a rotated log ended the run](hang-19-rotated-log.md)
- [HANG-20: a large fleet exhausted the leader's descriptors](hang-20-descriptors.md)
- [HANG-21: `get_model` ignored its timeout](hang-21-download-timeout.md)
- [HANG-22: status named no hung worker](hang-22-hung-workers.md)
- [HANG-23: the locks of `workers` and `stop`](hang-23-host-locks.md)
- [HANG-24: an old batch script and an empty shard](hang-24-upgrade-regressions.md)
- [HANG-25: regional compilation crashes, and a frozen run cannot be evaluated](hang-25-regional-compile.md)
- [HANG-26: damage in the commit log stopped the run](hang-26-damaged-commit-log.md)
- [HANG-27: a 5 GiB model never got round 0](hang-27-large-model.md)
- [HANG-28: make failed on Python 3.15](hang-28-newest-python.md)
- [HANG-29: duplicate workers, handled errors and occupied ports end a run](hang-29-launcher-races.md)
- [HANG-30: a second failure while an etcd member rejoins](hang-30-failure-during-rejoin.md)
- [HANG-31: crashes after the main thread's end, and from WORLD_SIZE](hang-31-main-thread-and-world-size.md)
- [HANG-32: a stale refusal discarded an acknowledged slice](hang-32-duplicate-in-report.md)
- [HANG-33: concurrent revocations went below the quorum](hang-33-concurrent-revocations.md)
- [HANG-34: revoking many workers failed half applied](hang-34-many-revocations.md)
- [HANG-36: raising `min_local_steps` stalled the run](hang-36-raised-step-minimum.md)
- [HANG-37: NaN stays in a wrapped optimizer](hang-37-wrapped-optimizer.md)
- [HANG-38: skipping non-finite losses prevents the reset](hang-38-skipped-losses.md)
- [HANG-40: a script that loads its own checkpoint cannot resume after an edit](hang-40-checkpoint-blocks-resumption.md)
- [HANG-41: a loader wrapper that holds a configuration crashes](hang-41-wrapper-with-config.md)
- [HANG-42: a scheduler with its own `step` and `get_lr` crashes](hang-42-custom-get-lr.md)
- [HANG-43: a restarted worker with a custom sampler loads an epoch](hang-43-custom-sampler.md)
- [HANG-50: a cancelled recovery went on](hang-50-cancelled-recovery.md)
- [HANG-51: fixed timeouts restarted slow transfers for good](hang-51-transfer-timeouts.md)
- [HANG-52: aggregators dropped slices that no worker sent again](hang-52-slices-of-another-generation.md)
- [HANG-53: adding etcd to a running one-host run gave two leaders](hang-53-etcd-added-to-sqlite.md)
- [HANG-54: a moving average of BatchNorm buffers is refused](hang-54-moving-average.md)
- [HANG-55: a damaged initial model on the leader stopped a new run](hang-55-damaged-initial-model.md)
- [HANG-56: `workers` never noticed a missed deadline](hang-56-overdue-after-revocation.md)
- [HANG-57: the child of a killed wrapper survived, and blocked its restart](hang-57-orphaned-workers.md)
- [HANG-58: a transient spawn failure ended the launcher](hang-58-spawn-failure.md)
- [HANG-59: an argument that is not UTF-8 gave a traceback](hang-59-non-utf8-arguments.md)
- [HANG-60: a failed `resume` left holds behind](hang-60-delayed-hold.md)
- [HANG-61: a warm start needs more steps than the run has](hang-61-step-limit.md)
- [HANG-62: a checkpoint from round 2 of a warm-up was refused](hang-62-warm-up-checkpoint.md)
- [HANG-63: the comparison of a checkpoint prevented recovery from one replica](hang-63-checkpoint-blocks-recovery.md)
- [HANG-64: an outdated leader yielded to a coordinator that could not lead](hang-64-outdated-leader.md)
- [HANG-65: a stopped run was unreadable from another machine](hang-65-reader-on-another-machine.md)
- [HANG-66: a failing worker 0 blocked the resumption](hang-66-broken-first-worker.md)
- [HANG-67: another core count blocked the resumption](hang-67-rounding-blocks-resumption.md)
- [HANG-68: a service that the workers share was killed too early](hang-68-shared-daemon.md)
- [HANG-69: workers with scaled rates and one floor are refused](hang-69-scaled-rates.md)
- [HANG-70: a worker that loads its checkpoint in round 1 is refused](hang-70-restart-in-round-1.md)
- [HANG-71: a checkpoint from round 1 of a warm-up in rounds was refused](hang-71-warm-up-in-rounds.md)
- [HANG-80: on busy cores, damage stayed unrepaired for minutes](hang-80-slow-scrub.md)
- [HANG-90: handshakes for many slices never finished on busy cores](hang-90-handshake-collapse.md)
- [HANG-91: the first host started a second run, which stalled the real one](hang-91-second-run-after-growth.md)
- [HANG-92: a blocked worker 0 blocked the resumption](hang-92-blocked-first-worker.md)
- [HANG-93: a head with under 8 classes and a seed from the job id blocked the resumption](hang-93-narrow-head.md)
- [HANG-94: a stored drift correction ended every restart](hang-94-stored-divergence.md)
- [HANG-95: a stream of sparse batches crashed each restart](hang-95-sparse-batches.md)
- [HANG-96: rounds that one `resume` gave up overtook the next](hang-96-second-resume.md)
- [HANG-100: a checkpoint from round 2 was refused after a round at a rate of 0](hang-100-zero-rate-checkpoint.md)
- [HANG-101: an edit of `run.revoked_workers` paused the run at the next failover](hang-101-edited-revocations.md)
- [HANG-102: ragged batches crashed every restart](hang-102-ragged-batches.md)
- [HANG-103: a BatchNorm subclass with its own statistics was refused](hang-103-own-statistics.md)
- [HANG-104: etcd died at its first log line after `ssh` had disconnected](hang-104-closed-log-pipe.md)
- [HANG-105: an optimizer without a learning rate crashed](hang-105-no-learning-rate.md)
- [HANG-106: a model that overrides `parameters` crashed](hang-106-overridden-parameters.md)
- [HANG-107: a restarted worker skipped through a shuffled loader](hang-107-batch-comparison.md)
- [HANG-108: disks that filled during a snapshot made the run unreadable](hang-108-snapshot-on-full-disk.md)
- [HANG-109: two threads could define the operator for scripted BatchNorm twice](hang-109-operator-defined-twice.md)
- [HANG-120: a decay toward the initial weights was refused](hang-120-decay-toward-anchor.md)
- [HANG-121: the comparison of a stream's epochs destroyed its state](hang-121-probed-stream.md)
- [HANG-130: a data cache or reordered draws blocked the resumption](hang-130-refused-resumptions.md)
- [HANG-131: `init --template` refused the operator's own cluster file](hang-131-operator-on-a-host.md)
- [HANG-132: one divergence disabled a worker with a gradient scaler](hang-132-collapsed-scale.md)
- [HANG-133: a loop that skips non-finite losses never recovered](hang-133-finite-divergence.md)
- [HANG-134: a restarted worker deadlocked on its stream's lock, or closed its generator](hang-134-probed-epochs.md)
- [HANG-135: `train.sbatch` did not resume after an edit of the cluster file](hang-135-resubmitted-job.md)
- [HANG-136: an aggregator that only the servers reached stopped the run](hang-136-unreachable-aggregator.md)
- [HANG-137: a worker downloaded a given-up round forever](hang-137-given-up-download.md)
- [HANG-138: an aggregator that restarted with an edited `rounds` stopped a one-site run](hang-138-flapping-aggregator.md)
- [HANG-139: the leader dropped the uploads of workers added during a sealed round](hang-139-added-workers-receipts.md)
- [HANG-140: compiled BatchNorm failed on older releases of torch](hang-140-older-torch.md)
- [HANG-141: a template for new server hosts waited for an operator](hang-141-template-for-new-hosts.md)
- [HANG-142: a restart ran a stream's cleanup code](hang-142-stream-cleanup.md)
- [HANG-150: one full disk kept all replicas from starting](hang-150-load-on-full-disk.md)
- [HANG-180: a running worker never contributed again after its `site` was edited](hang-180-changed-site.md)
- [HANG-181: `stop` left the servers running after an edit of `data_directory` or the host's name](hang-181-stop-after-edit.md)
- [HANG-182: the exporter exited at a stopped run's damaged record](hang-182-exporter-damaged-record.md)
- [HANG-190: a sealed change of the replicas outlasted its edit](hang-190-reverted-replica-change.md)
- [HANG-191: workers followed the leader of a replaced etcd cluster](hang-191-epoch-after-reset.md)
- [HANG-192: a killed worker's late upload displaced its successor's slice](hang-192-late-duplicate.md)
- [HANG-193: a leader that the workers could not reach never yielded](hang-193-unreachable-leader.md)
- [HANG-220: `stop` left the servers running after an edit if the reference file was missing](hang-220-stop-without-reference-file.md)
- [HANG-221: `workers` outlived a failed run whose servers were stopped](hang-221-workers-after-failed-run.md)
- [HANG-240: a scaler that was created during the run collapsed for good](hang-240-late-scaler.md)
- [HANG-241: a loop that skips `scheduler.step()` when the scale changes was refused mid-run](hang-241-rare-missing-calls.md)
- [HANG-360: one worker's header stopped the whole run](hang-360-large-integer-in-a-header.md)
- [HANG-480: an outgoing connection took the port of a local server](hang-480-ephemeral-port.md)
- [A replica that was slow once stayed slow](hang-slow-replica-flooded.md)
- [HANG-1001: an invalid `change_membership` crashed every leader](hang-1001-invalid-membership.md)
- [HANG-1002: a deposed leader reset the aggregators' roster](hang-1002-deposed-leader.md)
- [HANG-1005: `revoke` and a hand edit paused a run that had its quorum](hang-1005-connected-quorum.md)
- [HANG-1010: `archive --follow` hung on a request or after a deadline, and exited in two outages](hang-1010-follower-hangs-or-exits.md)
- [HANG-1011: in an audited run, `--keep-rounds` could not free a full disk](hang-1011-audited-run-cannot-free-full-disk.md)
- [HANG-1030: draining convicted workers paused the run](hang-1030-drained-convicts.md)
- [HANG-1032: a dataset that changes at an epoch's start makes honest replays differ](hang-1032-loader-differs-in-replay.md)
- [HANG-1033: replays lost the first entry of `PYTHONPATH`](hang-1033-replay-drops-pythonpath.md)
- [HANG-1050: a Lightning worker that gets SIGTERM is never restarted](hang-1050-handled-sigterm.md)
- [HANG-1051: one bad sample ends every restart, and an infinite sampler with a length blocks it](hang-1051-restart-never-passes-a-batch.md)
- [HANG-1101: a Trainer with `enable_jit_checkpoint` is never restarted after SIGTERM](hang-1101-trainer-returns-after-sigterm.md)
- [HANG-1102: Accelerate wraps a single process's model in DDP, and `unfreeze` crashes](hang-1102-wrapper-of-one-rank.md)
- [HANG-1103: a worker that loads its checkpoint after a kill in round 1 exits for good](hang-1103-checkpoint-of-the-first-round.md)
- [HANG-1114: after `resume`, an accused worker awaited a replay that could not start](hang-1114-resume-strands-accused-worker.md)
- [HANG-1141: `seed_everything(seed + rank)` had all workers but one refused](hang-1141-rank-seed-refuses-workers.md)
- [HANG-1133: an old machine that nobody reached took the name from its replacement](hang-1133-unreachable-machine-takes-name.md)
- [HANG-1134: the leader refused an edit that `init` had accepted and etcd already followed](hang-1134-deployed-edit-refused.md)
- [HANG-1135: `revoke` beside a `drain` in flight paused the run](hang-1135-revoke-beside-drain.md)
- [HANG-1136: an added replica that never starts cannot be removed after the leader restarts](hang-1136-absent-added-replica.md)
- [HANG-1142: a pause for second replays never ended after one missed request](hang-1142-paused-run-has-no-witness.md)
- [HANG-1003: after retention, a replica with one damaged file never loads](hang-1003-damage-after-retention.md)
- [HANG-1004: a lower `min_local_steps` or `deadline_seconds` did not reach the open round](hang-1004-lowered-pacing-ignored.md)
- [HANG-1070: an aggregator's receipts travelled in one message](hang-1070-receipts-in-one-message.md)
- [HANG-1071: a worker with a slow uplink missed every round after a restart](hang-1071-slow-uplink-never-delivers.md)
- [HANG-1072: a worker with a slow downlink that fell behind downloaded snapshots forever](hang-1072-worker-repeats-snapshots.md)
- [HANG-1073: on overloaded cores, leaders deposed each other and no round committed](hang-1073-leases-under-overload.md)
- [HANG-1231: a site that returned over a capped link stalled the other sites, and did not catch up](hang-1231-returning-site-stalls-run.md)
- [HANG-1232: readers keep using a replica that only sends slowly](hang-1232-slow-replica-stays-first.md)
- [HANG-1251: an added replica that never starts cannot be removed after the other replicas restart](hang-1251-absent-replica-after-restart.md)
- [HANG-1300: a slow aggregator of a distant site was not found](hang-1300-slow-server-behind-latency.md)
- [HANG-1301: after a revocation, `wait` ignored an edited deadline](hang-1301-stored-list-hid-deadline.md)
- [HANG-1302: a NaN sample in a round that starts from a reset fails an audited run](hang-1302-nan-batch-after-reset.md)

## Other bugs

- [OTHER-1: every worker uploaded again at a change of leader](other-1-failover-uploads.md)
- [OTHER-2: NaN stays in the optimizer of a late worker](other-2-late-divergence.md)
- [OTHER-3: refusals were not recorded, and the demo restarted a revoked worker](other-3-unrecorded-refusals.md)
- [OTHER-4: the documents contradict each other](other-4-contradictions.md)
- [OTHER-5: smaller broken promises](other-5-minor-promises.md)
- [OTHER-6: the next night got the deadline of the one that had just ended](other-6-next-night-deadline.md)
- [OTHER-20: a worker logged `resume` as a wrong download](other-20-resume-as-wrong-download.md)
- [OTHER-21: a worker had less weight than its record says](other-21-unrecorded-tensor-weight.md)
- [OTHER-22: the exporter exited between two runs and at a renewal of certificates](other-22-exporter-exits.md)
- [OTHER-23: `Client.archive` copied an invalid cluster file over a valid one](other-23-invalid-archived-file.md)
- [OTHER-24: the servers of a nested launcher outlived it](other-24-nested-launcher.md)
- [OTHER-25: with aiohttp 3.14.1, `get_status` reported a healthy leader as unreachable](other-25-false-read-timeouts.md)
- [OTHER-26: `get_head` raised IndexError when a record vanished](other-26-vanished-record.md)
- [OTHER-27: infinity stayed in Adam's state](other-27-infinite-state.md)
- [OTHER-28: a coordinator logged a traceback for a reset handshake](other-28-abandoned-handshake.md)
- [OTHER-45: concurrent `archive` commands exited with 2](other-45-concurrent-archive.md)
- [OTHER-50: pruning during a run raised a bare KeyError](other-50-pruning.md)
- [OTHER-60: a truncated sketch seed was accepted](other-60-truncated-sketch-seed.md)
- [OTHER-660: a worker that started slowly lost its index to a spare](other-660-slow-start.md)
- [OTHER-1001: a repeated `init` refused a move that was in force](other-1001-repeated-move.md)
- [OTHER-1010: a moved archive was adopted only if its path sorted later, and only S3 URLs worked](other-1010-moved-archive-and-other-schemes.md)
- [OTHER-1153: a wrapper with an auxiliary dataset was refused](other-1153-auxiliary-dataset.md)
- [OTHER-1070: a failover made the other sites upload again](other-1070-failover-repeated-uploads.md)
- [OTHER-1071: after a short congestion, workers stopped early for the rest of the run](other-1071-stagger-outlasts-congestion.md)
- [OTHER-1072: the workers' uploads made a coordinator count as slow](other-1072-busy-host-found-slow.md)
- [OTHER-1073: a large site behind a saturated aggregator was often not sealed](other-1073-saturated-site-not-sealed.md)
- [OTHER-1073, first half: with 64 MiB of buffers, an aggregator used 1.4 GB where the manual gave 0.2](other-1073-aggregator-memory-with-buffers.md)
- [OTHER-1200: `status` named a storage outage only 3 s after the seal](other-1200-late-storage-outage-status.md)
- [OTHER-1201: a coordinator that had just started was deposed for having been down](other-1201-new-leader-deposed-by-old-suspicion.md)
- [OTHER-1202: the model's own vectors were traced as moving averages](other-1202-parameters-traced-as-averages.md)
- [OTHER-1210: the leader yielded while a large fleet was still connecting](other-1210-leader-yields-at-a-large-start.md)
- [OTHER-1230: a replica's catch-up, `log` and `verify` held every record in memory](other-1230-history-in-memory.md)
- [OTHER-1240: a site behind a saturated link loses its only aggregator](other-1240-slow-site-loses-its-aggregator.md)
- [OTHER-1241: the lead left a slow host, but its aggregator stayed in use](other-1241-slow-host-keeps-its-aggregator.md)
- [OTHER-1011: a shuffle moved most samples after a host was added](other-1011-shifted-indices.md)
- [OTHER-1012: a batch script of release 0.1.0 could not resume its run](other-1012-repeated-options.md)
- [OTHER-1020: a missing baseline passed `check`](other-1020-missing-baseline.md)
- [OTHER-1080: the documents contradicted each other, and omitted known bugs](other-1080-contradicting-documents.md)
- [OTHER-1300: `wait` gave up in an outage during the last evaluation](other-1300-outage-during-evaluation.md)
- [OTHER-1361: the workers' traffic could decide which server counts as slow](other-1361-workers-disturb-probes.md)

## Tests

- [TEST-1: the test suite could run forever](test-1-suite-hangs.md)
- [TEST-2: the fault harness avoided bugs](test-2-harness-gaps.md)
- [TEST-3: tests were changed after a failure, with no second reader](test-3-changed-tests.md)
- [TEST-4: cluster and fault tests did not use the default settings](test-4-pinned-settings.md)
- [TEST-5: platforms that were never run](test-5-untested-platforms.md)
- [TEST-6: a test's injected damage did not always reach etcd](test-6-invisible-damage.md)
- [TEST-7: two fault tests expected exactly three contributions](test-7-delivered-before-kill.md)
- [TEST-8: a test counted the connections of an aggregator that had no slice](test-8-late-aggregator.md)
- [TEST-1001: the checker took a reverted drift correction for a gain](test-1001-reverted-correction.md)
- [TEST-1002: checks that were loosened after failing runs](test-1002-loosened-checks.md)
- [TEST-1003: what the fault suite does not do](test-1003-fault-suite-gaps.md)
- [TEST-1161: the test of the metrics assumed that no round is shortened](test-1161-metrics-assume-full-rounds.md)
- [TEST-1162: the test of HANG-190 filled a disk before the replica change was planned](test-1162-replica-change-not-planned.md)
- [TEST-1203: a replica with an orphaned record was seen to report a copy](test-1203-orphan-reported-as-a-copy.md)
- [TEST-1360: a leader that answered its peers lost its lease on busy cores](test-1360-lease-of-a-responsive-leader.md)
- [TEST-1300: the planted defect of missing fences left one fence on](test-1300-incomplete-fencing-defect.md)
- [TEST-1301: the whole job's checker cannot read a mark with 1% of its weight](test-1301-marks-of-clipped-tensors.md)
