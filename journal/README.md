# Journal

One file per design decision, with the options that were tried and those that failed. Figures are those of their time;
[docs/](../docs) has the current ones.

| Area | Entry | Decision |
|---|---|---|
| Accuracy | [recipe](recipe.md) | The outer step, drift correction and their constants |
| | [outer-gain](outer-gain.md) | Outer, drift and Adam defaults from the size of the run |
| | [push-schedule](push-schedule.md) | An offset that shrinks with the spread |
| | [site-drift](site-drift.md) | What is left on `cnn`; damping the fleet's main input directions, not built |
| | [fleet-batch-norm](fleet-batch-norm.md) | BatchNorm on the fleet's statistics, which replaced the freeze |
| | [adjusted-loss](adjusted-loss.md) | A loss for skewed labels |
| | [local-curvature](local-curvature.md) | Self-distillation and unlabeled inputs, both rejected |
| | [outer-preconditioner](outer-preconditioner.md) | SOAP and Adam as the outer step, both rejected |
| | [pull-push](pull-push.md) | The push's length, and the search for a gain |
| | [batch-norm](batch-norm.md), [pytorch-frozen-batch-norm](pytorch-frozen-batch-norm.md) | Freezing BatchNorm, and keeping that stable |
| | [adam](adam.md) | One second moment per tensor |
| | [low-rate-rounds](low-rate-rounds.md) | The drift correction after a round at a very low learning rate |
| | [compression](compression.md) | 4 bits up and 3 bits down, with error feedback on the servers |
| | [input-preconditioner](input-preconditioner.md), [short-rounds](short-rounds.md) | Slower steps along each layer's strongest input directions; the outer gain of short rounds, and the choice of H |
| | [commit-average](commit-average.md), [inner-muon](inner-muon.md), [distillation](distillation.md), [audited-weights](audited-weights.md) | An average of the last commits; three leads that were not adopted |
| | [resnet-task](resnet-task.md) | The task `resnet`, and the runs at 256 workers |
| | [resnet-gap](resnet-gap.md) | What the ResNet's gap is made of |
| | [round-counts](round-counts.md) | Rounds to accuracy, against periodic averaging and DiLoCo |
| | [earlier-accuracy](earlier-accuracy.md) | Accuracy with releases 0.1.0 to 0.4.0 |
| | [reported-figures](reported-figures.md), [release-0.5.0-figures](release-0.5.0-figures.md) | How the manual's figures were obtained; the full tables of release 0.5.0 |
| | [shuffle](shuffle.md) | Exchanging samples through the servers, checked against the operator's hashes |
| Robustness | [filter](filter.md), [clipping](clipping.md), [sketch](sketch.md) | The aggregation rule and its inputs |
| | [minorities](minorities.md), [whitening](whitening.md), [released-rule-results](released-rule-results.md) | Classes that few workers hold; a design that is not built; the first rule's figures |
| | [shard-weights](shard-weights.md) | Exempting very large shards from the cap; the weighted drift gain |
| | [independent-attack](independent-attack.md) | Attacks built against that rule |
| | [cnn-under-attack](cnn-under-attack.md) | Why the CNN loses more, and what reduces it |
| | [filter-steps](filter-steps.md) | The filter's steps, which of them earn their code, and the rule's version |
| Servers | [architecture](architecture.md) | Where the average is computed, and what is stored |
| | [commit-protocol](commit-protocol.md) | When a round is committed and exposed |
| | [round-deadline](round-deadline.md) | When a round is sealed |
| | [failover](failover.md), [etcd-membership](etcd-membership.md) | Losing a leader, a link or an etcd disk |
| | [replica-currency](replica-currency.md), [membership](membership.md) | When a restarted replica counts; who decides the workers, the quorum and the replicas |
| | [finish-by](finish-by.md) | Shortening and skipping rounds |
| | [duplicate-workers](duplicate-workers.md), [worker-budget](worker-budget.md) | Two processes with one identity; what one worker may cost a server |
| | [credential-separation](credential-separation.md) | Hosts with both roles, keys under Slurm, and revoked workers in templates |
| | [transport](transport.md) | HTTP and WebSockets over mutual TLS |
| | [slow-hosts](slow-hosts.md), [snapshot-catch-up](snapshot-catch-up.md) | Slow and cut servers; a replica that votes before it is complete |
| | [retention](retention.md) | Deleting the rounds that an archive has verified |
| | [machine-identity](machine-identity.md), [write-quorum](write-quorum.md), [membership-validation](membership-validation.md) | Two machines of one name; one rule for a durable write, and one for a valid change |
| | [archive-destination](archive-destination.md) | An archive that does not trust its destination |
| Speed | [round-time](round-time.md) | The pipeline of a round |
| | [aggregator-memory](aggregator-memory.md), [server-memory](server-memory.md) | Peak memory, and growth over a run |
| | [baseline](baseline.md), [peer-benchmarks](peer-benchmarks.md) | The first whole version; tuning the peers fairly |
| | [step-overhead](step-overhead.md), [rule-time](rule-time.md), [memory-passes](memory-passes.md) | The worker's cost per step; the rules' CPU time; passes over the model between rounds |
| | [operation-times](operation-times.md) | How long joining, `export`, `verify` and `archive` take |
| | [where-the-time-goes](where-the-time-goes.md) | What a round of 256 workers on separate machines waits for |
| | [transfer-order](transfer-order.md), [site-traffic](site-traffic.md) | Servers' copies go before the downloads; what leaves the leader's site |
| | [leader-cpu](leader-cpu.md), [lease-backoff](lease-backoff.md) | The leader's CPU time for each worker, up to 4,096; timeouts under an overload |
| | [limits-of-the-round](limits-of-the-round.md) | Long runs, many tensors and saturated sites |
| | [download-relay](download-relay.md) | Workers relay the download |
| | [staggered-stops](staggered-stops.md) | Workers stop in turn |
| | [rule-state-delta](rule-state-delta.md) | The rule's state as a delta |
| | [replica-memory](replica-memory.md) | One copy of the state on a replica |
| Interfaces | [pytorch-schedule](pytorch-schedule.md) | The learning rate follows the committed round |
| | [pytorch-weight-copies](pytorch-weight-copies.md) | Optimizers that write their own copy of the weights back |
| | [reader-integrity](reader-integrity.md), [run-outcome](run-outcome.md) | What a reader may return and replace; when a run counts as a success |
| | [launcher-processes](launcher-processes.md) | Starting, packing and stopping processes |
| | [method-interfaces](method-interfaces.md), [plumbing](plumbing.md) | Rules, outer optimizers and channels; shared plumbing and the import order |
| | [run-statistics](run-statistics.md) | Statistics come from the commit records |
| | [ranks](ranks.md), [frameworks](frameworks.md), [moving-averages](moving-averages.md) | DDP ranks as one worker; epochs, trainers and several optimizers; averages that follow the commits |
| | [loader-changes](loader-changes.md), [module-between-rounds](module-between-rounds.md) | Following what a script does to its loader and its module |
| | [training-metrics](training-metrics.md), [compare](compare.md) | What a record stores of logged values; the every-step baseline of an unchanged script |
| | [warm-start](warm-start.md), [object-storage](object-storage.md) | Checkpoints with other classes; archives and exports at URLs |
| | [launching](launching.md) | Slurm, Kubernetes, and `init` without a GPU |
| Contracts | [batch-norm-warm-start](batch-norm-warm-start.md), [batch-norm-outliers](batch-norm-outliers.md) | A calibration round keeps a warm start's function; one batch cannot ruin a run |
| | [data-order](data-order.md), [carried-state](carried-state.md) | A cursor and seeds for each batch; what one round hands to the next |
| | [schedule-agreement](schedule-agreement.md), [class-lists](class-lists.md) | What workers compare with each other |
| | [correction-copies](correction-copies.md) | A replaced worker's drift correction |
| | [exact-resumption](exact-resumption.md), [worker-status](worker-status.md) | A hash or `--resume`; exit codes from recorded facts, and the step timeout |
| | [promotion-gate](promotion-gate.md), [urls](urls.md) | When evaluations reject a model; why a URL is never a path |
| Membership | [committed-membership](committed-membership.md) | A register on the replicas, its safety argument and the migration |
| | [host-principal](host-principal.md), [quorum-of-indices-in-use](quorum-of-indices-in-use.md) | Certificates, revocations and spares; the quorum under additions and drains |
| | [chain-mark](chain-mark.md) | Workers withhold their updates from a fork |
| | [read-only-bundle](read-only-bundle.md), [same-user-workers](same-user-workers.md) | Where a host keeps its state; why no sandbox separates one user's processes |
| | [membership-checker](membership-checker.md) | Checking changes of the membership under faults |
| Audits | [audit-rule](audit-rule.md), [audit-attacks](audit-attacks.md), [forged-state](forged-state.md) | The rule for replay audits; simulated attacks; a state that was forged before the replayed rounds |
| | [audit-leader](audit-leader.md), [auditor](auditor.md), [real-audits](real-audits.md) | Convictions, missing states and failovers; the worker's side, the self-test, and what convicted honest workers; runs with real attackers |
| | [taking-back](taking-back.md) | Undoing the recent attack after a failed audit, and the quarantine |
| | [trusted-workers](trusted-workers.md) | Why no rule keeps P5 without auditors, and what `init` requires |
| | [standing](standing.md) | One owner for each decision about a worker |
| | [worker-choices](worker-choices.md) | What a worker can still choose |
| | [faulty-auditors](faulty-auditors.md) | Faulty auditors, and scripts that stop replaying |
| Checks | [fault-checker](fault-checker.md), [fault-runs](fault-runs.md), [whole-job](whole-job.md) | Checking P1 to P4 from recorded histories |
| | [night](night.md) | P6 with 500 local steps, on `cnn` and `resnet` |
| | [recipes](recipes.md) | Common training recipes against plain PyTorch |
| | [operator-walkthrough](operator-walkthrough.md) | A night's run from the manual alone |
| | [outside-check](outside-check.md), [outside-check-installation](outside-check-installation.md) | A verdict on each promise, and on installation and earlier releases, by readers who did not write the code |
| | [dependency-review](dependency-review.md), [pytorch-review](pytorch-review.md), [source-review](source-review.md) | The code, read against its dependencies and its manual |

## Bugs

[bugs/](bugs/README.md) has one file for each bug, indexed by its id. These entries cover several:

- [The open accuracy bugs](accuracy-open.md)
- [Suspected bugs of the commands that did not occur](refuted-launcher-leads.md)
- [Leads on the round's path that needed no change](round-path-leads.md)
- [Leads about the PyTorch worker](worker-leads.md)
- [What the corrections of releases 0.2.0 to 0.2.3 cost](release-costs.md)

## Attempts that are not in the product

- [Whitening before the sketch](unreleased-whitening.md)
- [The fall of a warm start, and the step damping](unreleased-step-damping.md)
- [The response to decoy offsets](unreleased-decoy-offsets.md)
- [Attacks by a reader of the aggregation rule](unreleased-independent-attack.md)
- [Encodings and accuracy](unreleased-compression.md)
