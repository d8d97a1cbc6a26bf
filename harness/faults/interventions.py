"""Outages that the operator ends with `resume` or `reset-etcd`, after which the absent servers return."""

import time

from harness.faults.disk import read_last_position
from harness.faults.history import Answered, Crashed, Observed, Resumed
from harness.faults.host_directories import copy_disk
from harness.faults.lost_state import get_hosts, lose_disks
from pullpush.launcher.etcd.member import request_reset


def give_up_rounds(cluster, generator):
    """Of the hosts with the newest rounds, one is absent and the others lose their disks. The operator resumes."""
    hosts = get_hosts(cluster)
    absent, *others = generator.sample(list(hosts), len(hosts))
    lagging, emptied = others[: len(others) // 2], others[len(others) // 2 :]
    cluster.kill(*lagging)
    stored_round = max(read_last_position(cluster.config.get_data_directory(name))[1] for name in lagging)
    last_round = stored_round + generator.randint(1, 6)
    cluster.wait_until(lambda: cluster.head_round >= last_round, f"round {last_round} is committed")
    restarted = generator.choice(
        [[], cluster.get_names("etcd"), cluster.get_names("etcd", "aggregator", "coordinator")]
    )
    cluster.kill(*hosts[absent], *emptied, *restarted)
    lose_disks(
        cluster, "empty", *emptied, *(name for replica in emptied for name in hosts[replica] if name in restarted)
    )
    cluster.start(*others, *(name for name in restarted if name not in hosts[absent]))
    time.sleep(generator.uniform(1, 4))

    if retainers := cluster.get_names("retainer"):  # The archive can hold rounds that `resume` gives up.
        cluster.kill(*retainers)
        cluster.config.resolve_path(f"retained-{time.time_ns()}").mkdir()
    cluster.poll()
    first_index = len(cluster.events)
    requested_at = time.time()
    resumed_round = cluster.resume_run()
    resumed_at = time.time()
    _restart_forked_processes(cluster, resumed_round, first_index)
    rejoined_at = time.time()

    cluster.start(*hosts[absent], *retainers)
    cluster.wait_for_divergence(absent)
    cluster.wait_for_rounds(2)
    diverged_disk = cluster.config.resolve_path("diverged", f"{absent}.{resumed_round}.{time.time_ns()}")
    copy_disk(cluster.config.get_data_directory(absent), diverged_disk)
    times = {"requested_at": requested_at, "time": resumed_at, "rejoined_at": rejoined_at}
    cluster.recorder.record(
        Resumed(round=resumed_round, stored_round=stored_round, diverged_disk=diverged_disk.name, **times)
    )
    cluster.defer_emptying(absent)
    yield f"round {resumed_round} without {absent}"


def _restart_forked_processes(cluster, resumed_round, first_index):
    """Waits for the error of each process that saw a round after `resumed_round` before event `first_index`."""
    heads = {
        (event.actor, event.source): event.round for event in cluster.events[:first_index] if type(event) is Observed
    }
    workers = cluster.get_names("worker")
    readers = cluster.get_names("reader")
    for name in workers:
        if heads.get((name, "worker"), 0) > resumed_round:
            cluster.wait_for_exit(name)
    cluster.poll()
    cluster.head_round = resumed_round
    restart_index = len(cluster.events)

    def restart_workers():
        cluster.start(*(name for name in workers if not cluster.processes[name].is_running))
        answers = [event for event in cluster.events[restart_index:] if type(event) is Answered]
        return {answer.actor for answer in answers if answer.is_included} >= set(workers)

    cluster.wait_until(restart_workers, "every worker contributes to the resumed run")
    forked = {name for name in readers if heads.get((name, "head"), 0) > resumed_round}

    def have_readers_raised():
        restart_workers()
        return forked <= {event.actor for event in cluster.events[first_index:] if type(event) is Crashed}

    cluster.wait_until(have_readers_raised, f"the resumed run reaches the heads of {sorted(forked)}, which raise")
    cluster.kill(*readers)
    cluster.start(*readers)


def reset_log_without_other_members(action, cluster, generator):
    """The operator resets one etcd member while the others are "paused" or "killed". They return with a quorum."""
    members = cluster.get_names("etcd")
    member, *absent = generator.sample(members, len(members))
    (cluster.pause if action == "paused" else cluster.kill)(*absent)
    if generator.random() < 0.5:
        cluster.kill(member)
    request_reset(cluster.config, member)
    cluster.start(member)
    cluster.wait_for_rounds(generator.randint(3, 6))
    if generator.random() < 0.5:
        cluster.start(*absent)
    yield member
    cluster.start(*absent)
