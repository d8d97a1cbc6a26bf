# Journal

One file per design decision, with the options that were tried and those that failed. Figures are those of their time;
[docs/](../docs) has the current ones.

| Area | Entry | Decision |
|---|---|---|
| Accuracy | [recipe](recipe.md) | The outer step, drift correction and their constants |
| | [outer-gain](outer-gain.md) | Outer, drift and Adam defaults from the size of the run |
| | [push-schedule](push-schedule.md) | An offset that shrinks with the spread |
| | [site-drift](site-drift.md), [step-damping](step-damping.md) | What is left on `cnn`; damping local steps along each layer's mean input |
| | [fleet-batch-norm](fleet-batch-norm.md) | BatchNorm on the fleet's statistics, which replaced the freeze |
| | [earlier-accuracy](earlier-accuracy.md) | The figures before whitening and short codes |
| | [adjusted-loss](adjusted-loss.md) | A loss for skewed labels |
| | [local-curvature](local-curvature.md) | Self-distillation and unlabeled inputs, both rejected |
| | [outer-preconditioner](outer-preconditioner.md) | SOAP and Adam as the outer step, both rejected |
| | [pull-push](pull-push.md) | The push's length, and the search for a gain |
| | [batch-norm](batch-norm.md), [pytorch-frozen-batch-norm](pytorch-frozen-batch-norm.md) | Freezing BatchNorm, and keeping that stable |
| | [adam](adam.md) | One second moment per tensor |
| | [low-rate-rounds](low-rate-rounds.md) | The drift correction after a round at a very low learning rate |
| | [compression](compression.md) | 2 bits up and 3 bits down, and the aggregators' residuals |
| Robustness | [filter](filter.md), [clipping](clipping.md), [sketch](sketch.md) | The aggregation rule and its inputs |
| | [minorities](minorities.md), [whitening](whitening.md), [released-rule-results](released-rule-results.md) | Classes that few workers hold; the coordinates that the rule measures in; the first rule's figures |
| | [shard-weights](shard-weights.md) | Exempting very large shards from the cap; the weighted drift gain |
| | [independent-attack](independent-attack.md), [decoy-offsets](decoy-offsets.md) | Attacks built against that rule; the response to the last one |
| | [cnn-under-attack](cnn-under-attack.md) | Why the CNN loses more, and what reduces it |
| Servers | [architecture](architecture.md) | Where the average is computed, and what is stored |
| | [commit-protocol](commit-protocol.md) | When a round is committed and exposed |
| | [round-deadline](round-deadline.md) | When a round is sealed |
| | [failover](failover.md), [etcd-membership](etcd-membership.md) | Losing a leader, a link or an etcd disk |
| | [replica-currency](replica-currency.md), [membership](membership.md) | When a restarted replica counts; who decides the workers, the quorum and the replicas |
| | [replica-catch-up](replica-catch-up.md), [retention](retention.md) | An empty replica starts from a snapshot; deleting what the archive has verified |
| | [finish-by](finish-by.md) | Shortening and skipping rounds |
| | [duplicate-workers](duplicate-workers.md), [worker-budget](worker-budget.md) | Two processes with one identity; what one worker may cost a server |
| | [credential-separation](credential-separation.md) | Hosts with both roles, keys under Slurm, and revoked workers in templates |
| | [transport](transport.md) | HTTP and WebSockets over mutual TLS |
| Speed | [round-time](round-time.md) | The pipeline of a round |
| | [round-model](round-model.md) | How `check` predicts the round time |
| | [memory-passes](memory-passes.md) | Rooflines of the worker's and the aggregator's passes |
| | [aggregator-memory](aggregator-memory.md), [server-memory](server-memory.md) | Peak memory, and growth over a run |
| | [baseline](baseline.md), [peer-benchmarks](peer-benchmarks.md) | The first whole version; tuning the peers fairly |
| Interfaces | [pytorch-schedule](pytorch-schedule.md) | The learning rate follows the committed round |
| | [pytorch-weight-copies](pytorch-weight-copies.md) | Optimizers that write their own copy of the weights back |
| | [pytorch-ranks](pytorch-ranks.md), [pytorch-frameworks](pytorch-frameworks.md) | The ranks of a machine are one worker; Lightning, the Trainer, Accelerate and timm |
| | [pytorch-module-contents](pytorch-module-contents.md), [pytorch-devices](pytorch-devices.md) | Moving averages and unusual buffers; tensors on a GPU |
| | [pauses](pauses.md), [hung-workers](hung-workers.md) | Validation and the deadline; when a worker counts as hung, and the speed of `status` |
| | [promotion-gate](promotion-gate.md), [warm-start](warm-start.md), [compare](compare.md) | When evaluations reject a model; other files and classes; the baseline of `compare` |
| | [reader-integrity](reader-integrity.md), [run-outcome](run-outcome.md) | What a reader may return and replace; when a run counts as a success |
| | [launcher-processes](launcher-processes.md) | Starting, packing and stopping processes |
| | [method-interfaces](method-interfaces.md), [plumbing](plumbing.md) | Rules, outer optimizers and channels; shared plumbing and the import order |
| | [run-statistics](run-statistics.md) | Statistics come from the commit records |
| Checks | [fault-checker](fault-checker.md), [whole-job](whole-job.md) | Checking P1 to P4 from recorded histories |
| | [operator-walkthrough](operator-walkthrough.md) | A night's run from the manual alone |
| | [dependency-review](dependency-review.md), [pytorch-review](pytorch-review.md), [source-review](source-review.md) | The code, read against its dependencies and its manual |
