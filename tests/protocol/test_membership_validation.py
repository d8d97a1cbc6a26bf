"""One validation serves every change of the membership."""

import math
import random
from collections import Counter
from datetime import datetime

import pytest
from msgspec.structs import replace

from pullpush.config import Config, SpareSpec, WorkerGroup
from pullpush.errors import RefusedError
from pullpush.protocol import roster_changes
from pullpush.protocol.membership_changes import add_moves, list_differences, plan_file_change
from pullpush.protocol.membership_validation import ClusterState, validate_change
from pullpush.protocol.roster import Dismissal, Handover, Spare
from tests.server.test_file_revisions import REPLICAS, apply_files, list_versions, move_sites, replace_run, start_run
from tests.server.test_file_revisions import config as config


def replace_roster(membership, **fields):
    return replace(membership, roster=replace(membership.roster, **fields))


def mutate_field(generator, membership):
    """Returns `membership` with one field changed to a value of the right type, which may be invalid."""
    roster, pacing = membership.roster, membership.pacing
    index = generator.randint(-2, membership.worker_count + 1)
    number = generator.choice([-1.0, 0.0, 0.5, 3.0, 1e30, math.inf, math.nan])
    host = generator.choice(["gpu-a", "gpu-new", "spare", "", "../x"])
    sizes = generator.choice([(1.0,), (1.0,) * (membership.worker_count - 1)])
    return generator.choice(
        [
            replace(membership, quorum=index),
            replace(membership, site_runs=(*membership.site_runs, (generator.choice(["a", "A/"]), min(index, 1)))),
            replace(membership, shard_sizes=(*sizes, number)),
            replace(membership, revoked_workers=(index,)),
            replace(membership, pacing=replace(pacing, deadline_seconds=number)),
            replace(membership, pacing=replace(pacing, pause_seconds=number)),
            replace(membership, pacing=replace(pacing, min_local_steps=index * 100)),
            replace(membership, pacing=replace(pacing, finish_by=datetime(2040, 1, 1))),
            replace_roster(membership, listed_hosts=(*roster.listed_hosts, host)),
            replace_roster(membership, listed_hosts=(host, *roster.listed_hosts[1:])),
            replace_roster(membership, handovers=(*roster.handovers, Handover(index, "gpu-a", host))),
            replace_roster(membership, handovers=()),
            replace_roster(membership, drained_indices=(*roster.drained_indices, index)),
            replace_roster(membership, pending_indices=(*roster.pending_indices, index)),
            replace_roster(membership, dismissals=(Dismissal(worker=index, host=host, reason="convicted"),)),
            replace_roster(membership, spares=(Spare(host=host, count=index),)),
            replace_roster(membership, revoked_hosts=generator.choice([(), (host,)])),
            replace_roster(membership, takeover_seconds=number),
        ]
    )


def plan_command(generator, membership, files):
    """Returns the result of a random `drain`, `revoke` or `init`, and the versions of the cluster file after it."""
    config, index = files[-1], generator.randrange(membership.worker_count)
    match generator.randrange(5):
        case 0:
            return roster_changes.plan_drain(membership, {index}, config.algorithm), files
        case 1:
            return roster_changes.plan_readmission(membership, {index}), files
        case 2:
            return roster_changes.add_revocations(membership, {membership.roster.hosts[index]}), files
        case 3:
            edited = replace_run(config, quorum=generator.randint(1, config.worker_count))
        case _:
            workers = [*config.document.workers, WorkerGroup(host="gpu", site="b")]
            position = generator.randrange(len(workers))
            workers[position] = replace(workers[position], host=f"gpu-{len(files)}")
            workers = workers if position == len(workers) - 1 else workers[:-1]
            edited = Config(replace(config.document, workers=tuple(workers)), config.path)
    return plan_file_change(membership, list_versions(*files, edited), config), [*files, edited]


def check_result(committed, changed, config, live_indices):
    """Runs what a leader computes from `changed`, and checks the promises independently of the validation."""
    roster, indices = changed.roster, set(range(changed.worker_count))
    applied = changed.apply_to(config)
    assert len(applied.shard_sizes) == len(applied.worker_sites) == len(roster.hosts) == len(indices)
    assert all(0 < size < math.inf for size in applied.shard_sizes)
    assert 0 < roster.takeover_seconds < math.inf and 0 < (applied.run.deadline_seconds or 1) < math.inf
    assert {*roster.drained_indices, *roster.pending_indices, *changed.revoked_workers} <= indices
    assert set(committed.roster.revoked_hosts) <= set(roster.revoked_hosts)
    assert roster.first_hosts[: committed.worker_count] == committed.roster.first_hosts
    assert all(host and "/" not in host for host in roster.all_hosts)
    roster_changes.count_contributors(changed, indices, config.algorithm)
    roster_changes.plan_takeovers(changed, indices, roster.all_hosts)

    def count_admitted(membership):
        revoked = membership.roster.find_revoked_indices(membership.revoked_workers)
        hosts = committed.roster.hosts
        return sum(not membership.roster.find_refusal(hosts[index], index, revoked) for index in live_indices)

    assert changed.quorum >= 1
    assert count_admitted(changed) >= changed.quorum or count_admitted(committed) < committed.quorum


@pytest.mark.parametrize("seed", range(5))
def test_random_changes_are_refused_or_leave_a_membership_that_a_leader_can_use(config, seed):
    """HANG-1001, HANG-1005"""
    generator, counts = random.Random(seed), Counter()
    config = Config(replace(config.document, spares=(SpareSpec(host="spare"),)), config.path)
    for _ in range(20):
        committed, files = start_run(config), [config]
        for step in range(20):
            is_command = step < 10
            live_indices = {index for index in range(committed.worker_count) if generator.random() < 0.8}
            try:
                if is_command:
                    changed, new_files = plan_command(generator, committed, files)
                else:
                    changed, new_files = mutate_field(generator, committed), files
                validate_change(committed, changed, config, ClusterState(voters=REPLICAS, live_indices=live_indices))
            except RefusedError as error:
                assert not (is_command and error.reason == "malformed"), error
                counts[error.reason] += 1
                continue
            check_result(committed, changed, config, live_indices)
            committed, files = changed, new_files
            counts["accepted"] += 1
    assert min(counts["accepted"], counts["malformed"], counts["quorum"]) >= 10


def test_file_that_reverts_an_announced_move_moves_the_servers_back(config):
    """WRONG-1003. The leader has committed the move, but not its version of the file."""
    moved = move_sites(config, "b")
    membership = add_moves(start_run(config), list_versions(config, moved)[-1].document.servers)
    assert any("replica-1 is new-b" in text for text in list_differences(membership, config))
    assert list_differences(apply_files(membership, config, moved, config), config) == []
