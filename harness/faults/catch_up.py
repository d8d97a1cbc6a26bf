"""Faults that hit while a replica is still copying the rounds before its snapshot, or an etcd member rejoins."""

import contextlib

from harness.faults.cluster_files import move_servers
from harness.faults.cluster_processes import SERVER_ROLES, SITES
from harness.faults.server_changes import discard_former_hosts, plan_moves
from pullpush import Client, UnavailableError
from pullpush.launcher.etcd.command import get_peer_url
from pullpush.launcher.etcd.gateway import EtcdGateway


def _prepare_history(cluster):
    """Returns once an empty replica would skip rounds, and every replica has them."""
    cluster.wait_for_repairs()
    min_round = max(cluster.config.run.snapshot_interval, 16) + 1
    cluster.wait_until(lambda: cluster.head_round >= min_round, f"round {min_round} is committed")
    cluster.wait_for_replicas()


def _stall_copies(cluster, names, is_stalled=True):
    for name in names:
        cluster.processes[name].control.is_background_copy_stalled = is_stalled


def _record_verification(cluster):
    """Records the copies if the check with which `verify` and `wait` end passes."""
    with contextlib.suppress(UnavailableError), Client(cluster.config.path, timeout_seconds=1) as client:
        rounds = range(client.get_head().round + 1)
        client.check_copies()
        cluster.record_copies("verify passed", rounds, cluster.get_names("replica"), cluster.config.replica_majority)


def lose_replicas_during_catch_up(action, cluster, generator):
    """All replicas but one lose their disks in turn, and that one is then "killed" or "paused". Rounds must go on."""
    _prepare_history(cluster)
    holder, *others = generator.sample(cluster.get_names("replica"), len(cluster.get_names("replica")))
    _stall_copies(cluster, others)
    for name in others:
        cluster.remove_disk(name)
        cluster.start(name)
        cluster.wait_for_replicas(is_head_enough=True)
        _record_verification(cluster)
    cluster.cut_power(others[0])
    cluster.start(others[0])
    cluster.wait_for_replicas(is_head_enough=True)
    (cluster.kill if action == "killed" else cluster.pause)(holder)
    _record_verification(cluster)
    yield holder
    cluster.start(holder)
    _stall_copies(cluster, others, False)


def _replace_host(cluster, site, state):
    """Returns the former processes, which are killed, or nothing if `init` refuses."""
    hosts = plan_moves(cluster, [site])
    replicas = [name for name in hosts if name.startswith("replica")]
    rounds = range(cluster.head_round + 1)
    if state == "killed":
        cluster.kill(*hosts)
    if cluster.submit_edit(lambda document: move_servers(document, hosts), may_fail=True) == "refused":
        cluster.start(*hosts)
        return []
    remaining = set(cluster.get_names("replica")).difference(replicas)
    cluster.record_copies(f"init moved the {state} host {site}", rounds, remaining, cluster.config.replica_majority)
    former_names = list(map(cluster.retire_process, hosts))
    cluster.kill(*former_names)
    for name in hosts:
        cluster.create_process(name)
    _stall_copies(cluster, replicas)
    cluster.start(*hosts)
    return former_names


def replace_hosts_during_catch_up(state, cluster, generator):
    """The operator replaces each host, which is "killed" or "running", as soon as the previous replacement votes."""
    _prepare_history(cluster)
    former_names = []
    for site in generator.sample(SITES[:3], 3):
        if not (names := _replace_host(cluster, site, state)):
            _stall_copies(cluster, cluster.get_names("replica"), False)
            cluster.wait_until_healthy()
            names = _replace_host(cluster, site, state)
            assert names, f"init refuses to move host {site}, although every replica has every round"
        former_names += names
        cluster.wait_for_replicas(is_head_enough=True)
        cluster.wait_for_etcd()
        cluster.wait_for_rounds(2)
    yield "all"
    _stall_copies(cluster, cluster.get_names("replica"), False)
    cluster.defer(discard_former_hosts, cluster, former_names)


def lose_host_during_etcd_rejoin(stage, cluster, generator):
    """A host loses power after another's etcd member has removed its id, and is "absent" or a "learner"."""
    rejoining, survivor, lost = generator.sample(cluster.config.get_servers("etcd"), 3)
    gateway = EtcdGateway(cluster.config)
    old_id = gateway.call(rejoining, "maintenance/status", {})["header"]["member_id"]

    def call_survivor(path, request):
        with contextlib.suppress(UnavailableError):  # The rejoining member may have been etcd's leader.
            gateway.call(survivor, f"cluster/member/{path}", request)
        return gateway.list_members(survivor)

    cluster.kill(rejoining.name)
    cluster.wait_until(
        lambda: all(entry["ID"] != old_id for entry in call_survivor("remove", {"ID": old_id})), "the id is removed"
    )
    if stage == "learner":
        request = {"peerURLs": [get_peer_url(rejoining)], "isLearner": True}
        cluster.wait_until(
            lambda: any(entry.get("isLearner") for entry in call_survivor("add", request)), "the learner is added"
        )
    lost_names = cluster.get_names(*SERVER_ROLES, site=lost.site)
    cluster.cut_power(*lost_names)
    cluster.start(rejoining.name)
    yield f"{lost.site} while {rejoining.name} rejoins"
    cluster.start(*lost_names)
