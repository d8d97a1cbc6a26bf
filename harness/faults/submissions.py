"""Changes of the membership that are invalid, stale, concurrent, or interrupted by a failure of the servers."""

import time
from concurrent.futures import ThreadPoolExecutor

from msgspec.structs import replace

from harness.faults.cluster_files import move_servers, remove_servers, rename_worker_hosts, replace_quorum, replace_run
from harness.faults.cluster_processes import SERVER_ROLES
from harness.faults.history import StatusRead
from harness.faults.lost_state import lose_disks
from harness.faults.worker_changes import get_index, list_hosts

FAILURES = ("failover", "power loss", "empty log", "old log")


def list_invalid_edits(cluster):
    """Returns edited files by a part of the error with which a healthy run must refuse each."""
    document = cluster.config.document
    replicas = [spec.name for spec in cluster.config.get_servers("replica")]
    majority = replicas[: len(replicas) // 2 + 1]
    first, second, *_ = (group.host for group in document.workers)
    return {
        "of the run's": replace(document, workers=document.workers[:-1]),
        "never shifts": rename_worker_hosts(document, {first: second, second: first}),
        "keeps no majority": remove_servers(document, *majority),
        "no majority of ready replicas": move_servers(document, dict.fromkeys(majority, "127.0.0.254")),
        "etcd": remove_servers(document, *cluster.get_names("etcd")),
        "contributions that rule": replace_quorum(document, 1),
        "live workers": rename_worker_hosts(document, {host: f"new-{host}" for host in list_hosts(cluster)}),
    }


def submit_invalid_changes(cluster, generator):
    indices = list(map(get_index, cluster.get_names("worker")))
    events = {text: cluster.operator.submit_file(document) for text, document in list_invalid_edits(cluster).items()}
    events["workers would remain"] = cluster.operator.drain_workers(indices)
    events["cannot be undone"] = cluster.operator.revoke_hosts(list_hosts(cluster))
    for text, event in events.items():
        assert event.outcome == "refused" and text in event.error, (text, event)
    yield "all"


def _edit_setting(operator, key, generator):
    """Returns the operator's file with a new value for `key`, which has no effect on the run."""
    return replace_run(operator.config.document, **{key: generator.randrange(1000, 10**6)})


def _copy_operator(cluster):
    return cluster.operator.copy_directory(cluster.config.resolve_path(cluster.create_name("operator")))


def submit_stale_file(cluster, generator):
    """A copy of the operator's directory from before a change runs `init`, without and with an edit of its own."""
    stale = _copy_operator(cluster)
    cluster.confirm_edit(lambda _: _edit_setting(cluster.operator, "pause_seconds", generator))
    stale.submit_file(stale.config.document)
    event = stale.submit_file(_edit_setting(stale, "takeover_seconds", generator))
    assert event.outcome == "refused", event
    yield stale.config.path.parent.name


def submit_concurrently(cluster, generator):
    """Two operators run `init` with different edits, beside two drains. The loser takes the winner's file."""
    operators = cluster.operator, _copy_operator(cluster)
    keys = "pause_seconds", generator.choice(["pause_seconds", "takeover_seconds"])
    documents = [_edit_setting(operator, key, generator) for operator, key in zip(operators, keys, strict=True)]
    names = generator.sample(cluster.get_names("worker"), 2)
    with ThreadPoolExecutor() as pool:
        edits = [pool.submit(operator.submit_file, file) for operator, file in zip(operators, documents, strict=True)]
        drains = [pool.submit(cluster.operator.drain_workers, [get_index(name)]) for name in names]
    outcomes = [future.result().outcome for future in edits]
    assert sorted(outcomes) == ["confirmed", "refused"], [future.result() for future in edits]
    assert all(future.result().outcome == "confirmed" for future in drains), [future.result() for future in drains]
    cluster.confirm_edit(lambda _: documents[outcomes.index("confirmed")])
    for name in names:
        cluster.wait_for_exit(name)
    cluster.confirm_request(lambda _: cluster.operator.drain_workers(list(map(get_index, names)), undo=True))
    cluster.start(*names)
    yield " ".join(outcomes)


def _fail_servers(failure, cluster):
    """Ends every term of leadership, in one of the ways of FAILURES."""
    names = cluster.get_names(*SERVER_ROLES) if failure == "power loss" else cluster.get_names("coordinator")
    members = cluster.get_names("etcd") if failure.endswith("log") else []
    cluster.cut_power(*names, *members)
    lose_disks(cluster, failure.removesuffix(" log"), *members)
    cluster.start(*cluster.get_names(*SERVER_ROLES))


def interrupt_change(point, failure, cluster, generator):
    """The servers fail while a leader or a replica has stopped at one of instruments.MEMBERSHIP_POINTS."""
    role = "replica" if point.startswith("accept") else "coordinator"
    names = generator.sample(cluster.get_names(role), 2 if role == "replica" else len(cluster.get_names(role)))
    controls = [cluster.processes[name].control for name in names]
    for control in controls:
        control.point = point.encode()
    with ThreadPoolExecutor() as pool:
        request = pool.submit(cluster.operator.submit_file, _edit_setting(cluster.operator, "pause_seconds", generator))
        cluster.wait_until(lambda: any(map(cluster.is_paused, names)), f"one of {names} reaches {point!r}")
        time.sleep(generator.uniform(0, 0.2))
        for control in controls:
            control.point = b""
        _fail_servers(failure, cluster)
    if request.result().outcome != "confirmed":
        cluster.defer(cluster.confirm_edit)
    yield request.result().outcome


def change_during_pause(failure, cluster, generator):
    """No record has the change when the servers fail, and a replica has missed it."""
    workers = cluster.get_names("worker")
    absent = generator.choice(cluster.get_names("replica"))
    cluster.pause(*workers)
    cluster.wait_for_event(StatusRead, lambda status: status.state == "paused", "the run pauses")
    cluster.kill(absent)
    cluster.submit_edit(lambda _: _edit_setting(cluster.operator, "pause_seconds", generator))
    _fail_servers(failure, cluster)
    cluster.wait_for_membership()
    cluster.start(*workers)
    yield absent
