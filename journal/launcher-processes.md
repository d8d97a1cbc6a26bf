# Starting, packing and stopping processes

All figures are measured on one machine (32 cores, shared; load average 30 to 180), on the cores named.

## Leaving no process behind

A launcher that gets SIGKILL runs no cleanup, and a training command may be a shell wrapper with DataLoader children.

| Option | Verdict |
|---|---|
| `prctl(PR_SET_PDEATHSIG)` | Not built. Linux only, covers no grandchild, and fires when the parent *thread* exits. |
| Children poll their parent's id | Not built. It needs the cooperation of the user's script and of etcd. |
| A guard per child | Chosen. `sh -c 'read line; kill -s KILL 0'` leads the child's process group and reads a pipe that only the launcher holds open. |

One pipe serves all guards, so 1,000 children need no more descriptors than one. The group also makes a restart kill
what the previous start left, and keeps Ctrl-C away from the children. A pause stops the group and then wakes the guard.

### A lost SIGTERM

On real machines, one `pullpush server` in eight outlived SIGTERM by nine minutes with an empty log. The handler raises
SystemExit wherever the main thread is. If that is in `Popen.poll`, between acquiring its lock and entering the `try`, the
lock stays held and a later `wait()` without a timeout blocks forever.

| Supervisor under test | Hangs |
|---|---|
| The real command, polling every 50 ms | 0 of 75 |
| Polling every 1 ms | 0 of 600 |
| Polling without a pause | 1 of 600, in `futex_wait` |
| The same, with a timeout on the last `wait` | 0 of 4,500 |

That window is far too narrow to explain one in eight, so the cause on those machines is not proven. The handler
therefore also arms an 8 s alarm, whose default action ends the process and, through the guards, its children.

## Ports

Asking the kernel for port 0 gives an ephemeral port, which any outgoing connection can take while its server restarts.
Ports are drawn from 10,000 to 32,000 instead. A bound TCP socket cannot reserve one, since the server must bind it too,
so the launcher holds the UDP port of the same number: a machine-wide lock that needs no file and ends with its process.

## Start-up

`import ml_dtypes` 0.7.0 took 0.7 to 0.9 CPU-s, half of every server's start, against 0.03 s for 0.6.0; that release is
excluded. Forking the servers from the launcher would save about another second each, but was not built: they would all
show the launcher's command line, and the demo's would carry torch.

## A thousand workers

The demo's workers fork from a parent that has taken three training steps and called `gc.freeze()`. Each change by
itself, as private dirty memory of one of 100 to 128 workers after four rounds:

| Parent | MiB |
|---|---|
| Warmed and frozen | 28.4 |
| The same, with the collector off during imports (a wrong guess) | 28.7 |
| The same, with `numpy.ma` and `encodings.idna` imported (chosen) | 18.6 |
| Those imports, and ballast in the free slots of Python's allocator | 18.1 |
| Those imports, and ballast in malloc's heap too | 17.4 |

An audit hook found the two late imports. They are small, but their objects land in free slots all over the parent's
heap and copy a page each. The ballast was not worth its code.

Then the order of starting, with 1,000 workers and 13 servers on four cores, 20 steps a round:

| Start | Result |
|---|---|
| Each worker trains as soon as it is forked | The parent was starved. The run ended after two rounds of about 630 contributors, before the rest had joined. |
| Fork all, then release all | No round in six minutes. The leader lost its lease, and 3,000 simultaneous TLS handshakes kept missing their 5 s timeout and starting again. |
| 16 join at a time, all wait at a barrier, niceness 19 (chosen) | All 1,000 in round 1, after 70 s. 18.5 GiB in all (proportional set size). |

The last row changes two things, which were not measured apart. Niceness grows with the workers per core, so that
together they weigh no more than one server: at niceness 10, 250 workers leave a server 4% of its core (computed).

## Resuming, and giving up

A fixed default directory would make `demo --rule mean` after `demo` an error, and a timestamp would start a second run
when a command is repeated. The default is named after a hash of the options, and `launch.json` holds them.

A crash loop is five failures in a row. Counting within a time window misses a script that crashes at the end of every
long round, so a local run resets the count only on a commit. It gives up only when the crash-looping processes make the
quorum or a majority unreachable: one bad worker must not end the night. A host's `workers` cannot read commits, and
resets the count after 60 s of uptime.
