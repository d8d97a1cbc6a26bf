# The outside check of installation, earlier releases and dependencies

A checker who had not written the code did this on builds of 0.6.0, on three cores of one loaded machine. The [first review](dependency-review.md) covers the code up to 0.2.3.

## CUDA

No GPU was available, so nothing here is a measurement on one. Two methods stood in for it.

- The adapter was read against torch's documentation and source.
- It ran on a simulated accelerator: an 80-line `PrivateUse1` backend in C++ with two device indices, whose kernels are the CPU's. Like CUDA, it refuses NumPy conversions and operands on different devices. It has no streams, generators or rounding of its own. It is not in the repository, since it needs a compiler and torch's private headers.

| Id | Assumption | Fact | Harm | Change |
|---|---|---|---|---|
| OTHER-680 | `tensor.to("cuda")` restores an optimizer's state. | That is the current device. A script that uses `cuda:{LOCAL_RANK}` without `set_device`, or splits its model, has its parameters elsewhere. | An audited worker crashed after each missed round or restart. The self-test could hide it, by falling back to `LOCAL_RANK=0`. Seen on the simulated device. | Each state goes to its parameter's device. |
| OTHER-681 | `CUBLAS_WORKSPACE_CONFIG` can be set before each round. | torch reads it once, at its first matrix product. `input_shape` causes one in `Worker`, and so does Lightning's sanity check, which replays skip. | Releases of torch that check the variable raise an error at the first step. Otherwise a worker and its replay could get different workspaces, and so different kernels. From the source only. | The launcher sets it, and on CUDA it is part of the replay's environment, with `NVIDIA_TF32_OVERRIDE`. |
| OTHER-682 | The fork server can import any library. | `torch.cuda.is_available()` initializes the driver, which a fork then cannot use. No usual import made such a call with the CPU build of torch. A few of torch's Triton modules can, and the frameworks import optional packages that were not checked. | The auditor would refuse the script. From the documentation only. | The imports run with `PYTORCH_NVML_BASED_CUDA_CHECK=1`. |
| OTHER-683 | BatchNorm's call indices order the layers. | Each device has its own counter, and no round reset them, so the device with fewer layers came to look first. | A split model failed the self-test. Seen on the simulated device. | They restart with the call order. |
| OTHER-684 | Class counts convert to NumPy. | Not those of labels that are on a device. | `AdjustedLoss` raised TypeError. Seen on the simulated device. | They are copied to the CPU. |

`tests/pytorch/test_devices.py` has a test of each, and all failed before the changes. Afterwards, real `pullpush run` commands with two workers on the second simulated device reached 89 to 96% on a toy task:

| Script | Audits |
|---|---|
| SGD, `channels_last`, `input_shape`, a moving average, a BatchNorm warm start, one crash | 8 passed |
| AdamW, a model on both devices, batches on a device, `unfreeze`, one crash | 8 passed |
| SGD, one round of NaN losses | no auditor |

A wrong guess: the first run on that device diverged, which looked like a fault of the BatchNorm redirection. The simulation was at fault. torch's CPU fallback does not copy back the running statistics, since `native_batch_norm` does not declare that it changes them.

The adapter's own operators are all allowed under `use_deterministic_algorithms` on CUDA. A model's may not be, which the manual now says.

## Earlier releases

Each release's own code made a `run` with BatchNorm, and a deployment of three server hosts with etcd and two worker hosts, on loopback addresses. It archived both, and both were stopped after about half of their rounds. 0.4.0 and 0.5.0 also made an audited run. All of this was done twice, before and after the change to format 5.

| With this release | 0028d99, f832a16, 744cd1b, 7509ec3, 1dbcb5c, 881f67f |
|---|---|
| `verify`, `log`, `export` and `report` | They work. `verify` of an unfinished archive of 0028d99 exits with 5, as documented. |
| The export of round 26 | It equals the release's own, byte for byte. |
| Resuming the run and the deployment | All finish and verify. The runs reach 94 to 98%, and the audited ones pass 62 to 71 audits with no other verdict. |
| Extending the old archive | It verifies. |
| `init --template`, from the run, the deployment and the archive | It works. |

The scripts of 744cd1b's manual ran unchanged: the training script with and without `AdjustedLoss`, the three of the API page, the model hash, the cluster file, both examples, and the commands of the pages on commands and operations. The configuration page's deployment ran with 12 rounds in place of 600, and of the deployment page only `init` ran, since it names other hosts.
No command, option, setting, method or named parameter of 744cd1b or 881f67f is missing. None needed an upgrade step.

## Installation

| Installation | Result |
|---|---|
| `make demo` in a fresh clone, with no virtual environment and no etcd | It finishes at 83%, and convicts exactly the two attackers. |
| The wheel without extras, on Python 3.11 | 393 MB, with neither torch nor matplotlib. `demo`, `report`, `--tensorboard`, an `s3://` URL and a PyTorch checkpoint each name the missing package. |
| The wheel with `train`, `s3` and `tensorboard`; a clone with and without `train`; a local git URL without extras | `pip check` passes. |
| A local git URL with `train`, `s3`, `tensorboard` and `frameworks` | `pip check` passes. pip 23.0 needs `git+file://localhost/...` in a requirement with extras. |
| The five steps of [the deployment page](../docs/deployment.md#a-nights-run), with servers that lack torch | They work, with 12 rounds, and with a loopback address and a directory in place of each host. |
| A clone without extras, on Python 3.15 | It installs, and verifies a run. |
| torch 2.10 on Python 3.12 | Of 374 tests of the adapter and the self-test, one failed, because gloo writes to the standard output that the test parsed. The test now reads the last line. |

## Other dependencies

One mismatch: `--initial-model` allowed NumPy scalars in a checkpoint, but torch looks an allowed global up by its name, which NumPy 2 changed. So a checkpoint from NumPy 1 with a best score was refused as unsafe (OTHER-685). Both names are now allowed.

| Subject | What was read | Outcome |
|---|---|---|
| Retention | `archive --keep-rounds`, from the copy to the unlink | The archive is synced, read back past the page cache or downloaded, and replayed before any deletion. The `retention` file is durable first, except on a full disk. |
| fsspec and s3fs 2027.1 | `ls`, `cat_file`, `pipe_file`, `makedirs`, `isfile` | No listing is cached and no name is expanded as a pattern. A failed multipart upload is aborted. |
| etcd's API | Transactions, leases, the member calls, `maintenance/status` | Omitted default values are handled, ids stay strings, and a learner is asked only for its status. |
| Durable files | The membership register, the rule's deltas, file versions, the shuffle | Each is synced before it counts. States and correction copies are unsynced on purpose, and checked by their readers. |
| zstd | A prefix as the dictionary | It applies to one frame, and one is written. Both sides set the window. |
| safetensors | Exports and stored states | Arrays are made contiguous first, since the library ignores strides. |
| aiohttp, ssl, asyncio | The client, the relays' sockets, the auditor's inbox | No mismatch. A relay's client does not authenticate its peer, and checks each piece's hash. |
| DataLoader | Persistent workers under `spawn` and `forkserver`, the default of Python 3.14 | Both gave the same model hash, and a longer `forkserver` run passed 26 audits. |
| DDP, GradScaler | The communication hook, the gloo groups, `found_inf` and `grad_scale` | No mismatch. NCCL has not run. |
| Lightning, Transformers, Accelerate | The callbacks, against the epoch loops, accumulation and mixed-precision steps that they wrap | No mismatch but OTHER-681. |
| Slurm, Kubernetes | The batch script and the manifests | No mismatch. Neither was run. |

The source was read for s3fs, GradScaler, the three frameworks, safetensors, aiohttp's retries and streams, and what an etcd learner serves. For the rest, the checker relied on its knowledge of the documentation, which is weaker evidence.

## Left as it is

- s3fs's `makedirs` creates a missing bucket, so a mistyped bucket name makes a new one if the credentials allow that. Nothing is lost, and a local archive's directory is created too.
- etcd 3.6 and later did not run, since the available registries had no build of them.
