# Slurm, Kubernetes, and `init` without a GPU

## Slurm

`train.sbatch` had only run against stand-ins for `srun`. `benchmarks/slurm.sh` starts Debian's Slurm 22.05.8 with five `slurmd` in namespaces of their own, and sets one node to `DOWN` after round 5 of 30.
The script needed no change. With a worker's or a server's node down, the job exits with 0 and its rounds verify. One machine shows no shared file system's locks or caches, no cgroups and no GPUs.

## Kubernetes: how a pod gets its bundle

| Option | Verdict |
|---|---|
| One Secret for all workers | Each worker could read every other's key. |
| The same, mounted only in an init container | A Secret holds 1 MiB, and a server's bundle has the initial model. |
| A Secret for each pod | A StatefulSet cannot name one by its ordinal, so the manifest would have to be generated. |
| **An init container waits until the operator has copied the bundle to the pod's volume** | Chosen. It is the `rsync` step of any other deployment. |

The manifests pass `kubernetes-validate --strict` for 1.37, which has its schemas in the package. No cluster has run them.

## `init` without a GPU

Release 0.4.0 repeated the script on the CPU if its log matched one of eleven messages. A script that counts the GPUs fails with its own message, or divides by zero, so no list is complete.
Now any failure on a host without NVIDIA's driver is repeated once, unless it was a `ConfigError` or a signal. A broken script thus starts twice, and the first failure is the one reported.

The second start reports one GPU. The first does not, since `"cuda" if torch.cuda.is_available() else "cpu"` needs no stand-in. torchrun counts the GPUs before any script imports pullpush, so its argument `gpu` becomes 1.
The examples for Lightning with `accelerator="gpu"`, the Trainer with `bf16=True` and Accelerate gave their models that way, once each. A script that needs real kernels before its `Worker` is refused, with the remedies.
