# Starting from a read-only bundle

A replica keeps its head marker beside the cluster file, so that it can tell an unmounted data disk from a new one (LOSS-28). With a read-only bundle, `server` refused to start until the
operator had created each replica's `rounds/` by hand. `workers` failed if `data_directory` was not writable either.

| Option | Verdict |
|---|---|
| The marker in the data directory | It disappears with the disk. |
| Require that the data directory exists | So does an empty mount point. |
| Require that it is a mount point | Refuses data on the root disk, and accepts a wrong or empty volume. |
| A flag for the first start | A pod's specification would keep it for every later start. |
| The user's state directory, `XDG_STATE_HOME` | Chosen, for read-only bundles only. Markers are read from both places. |

**Limit.** In a container whose only lasting storage is the data volume, an empty volume and a first start are the same state. The manual step was the only protection there, and an unattended start
excludes it. Kubernetes does not start a pod whose volume is not attached, and a replica that has its marker or its rounds still stops a second history.

The state directory is named after the bundle's directory, and not after the resolved cluster file, which moves with each update of a Secret. `stop`'s lock reference had that fault.

**Test.** `tests/cli/test_read_only_bundle.py` builds the kubelet's layout, and runs without the capability that lets root ignore file modes. Kubernetes itself was not run.
