"""Deliberate defects, applied inside forked processes, which show that each check can fail or widen a race."""

import asyncio
import contextlib
import dataclasses
import math
import os
import threading
import time

import msgspec

from pullpush import Client
from pullpush.algorithm.rules.coordinate_wise import MedianRule
from pullpush.protocol import membership_validation, roster_changes, routes
from pullpush.protocol.membership import Membership
from pullpush.protocol.replica_view import ReplicaSets
from pullpush.protocol.roster import Roster
from pullpush.server.aggregator.admission import Admission
from pullpush.server.aggregator.reduction import ParameterReduction
from pullpush.server.commit_log.etcd import EtcdLog
from pullpush.server.commit_log.interface import DeposedError
from pullpush.server.coordinator import attempt, leader, replica_watch
from pullpush.server.coordinator.collector import Collector
from pullpush.server.coordinator.replica_group import ReplicaGroup
from pullpush.server.coordinator.term import Term
from pullpush.server.replica.chain import Chain
from pullpush.server.replica.membership_register import MembershipRegister
from pullpush.server.replica.missing_rounds import MissingRounds
from pullpush.storage import replica_source
from pullpush.worker import array_worker
from pullpush.worker.array_worker import ArrayWorker
from pullpush.worker.committed_model import CommittedModel


def skip_fsync(name):
    os.fsync = lambda descriptor: None


def _ignore_lost_lease():
    renew_leadership = EtcdLog.renew_leadership

    async def renew_without_noticing(self, epoch):
        await renew_leadership(self, epoch)
        return True

    EtcdLog.renew_leadership = renew_without_noticing


def skip_fencing(name):
    """A deposed leader goes on, and the log and the replicas take whichever record arrives last."""
    advance = Chain.advance_head
    post = EtcdLog._post
    check_replicas = replica_watch.ReplicaWatch._check_replicas

    async def post_without_fence(self, path, body, *arguments):
        is_commit = "failure" in body
        return await post(self, path, body | {"compare": []} if is_commit else body, *arguments)

    async def overwrite_record(self, target):
        if 0 < target.round <= self.head_round:
            self.store.get_path(target.round, "record").unlink()
            return self.store.write_record(target)
        await advance(self, target)

    async def check_replicas_without_yielding(self):
        while True:
            with contextlib.suppress(DeposedError):
                await check_replicas(self)

    _ignore_lost_lease()
    replica_watch.ReplicaWatch._check_replicas = check_replicas_without_yielding
    EtcdLog._post = post_without_fence
    Chain.advance_head = overwrite_record
    replica_source.check_parent = lambda parent, commit: None
    Term.knows_head = lambda self, status: True
    MembershipRegister.check_ballot = lambda self, ballot: None


def skip_parent_check(name):
    check = Admission._check_contribution

    def check_without_parent(self, worker, index, header, size):
        if self._state.announcement:
            header = msgspec.structs.replace(header, parent_hash=self._state.announcement.head.model_hash)
        return check(self, worker, index, header, size)

    add_report = Collector._add_report

    def add_report_without_parent(self, aggregator, report):
        parent_hash = self._term.run.head.commit.model_hash
        receipts = [
            msgspec.structs.replace(receipt, header=msgspec.structs.replace(receipt.header, parent_hash=parent_hash))
            for receipt in report.receipts
        ]
        add_report(self, aggregator, msgspec.structs.replace(report, receipts=receipts))

    Admission._check_contribution = check_without_parent
    Collector._add_report = add_report_without_parent


def send_stale_parent(name):
    """Worker 0 names the grandparent model. Correct servers refuse it."""
    begin_round = ArrayWorker.begin_round

    def begin_stale_round(self):
        if (current := begin_round(self)) and current.number > 1:
            current = self._round = dataclasses.replace(current, parent_hash=self.verified_commit.parent_hash)
        return current

    if name == "worker-0":
        ArrayWorker.begin_round = begin_stale_round


def diverge_in_one_slice(name):
    finish_round = ArrayWorker.finish_round

    def finish_with_nan(self, *arguments):
        self.parameters[0] = math.nan
        return finish_round(self, *arguments)

    ArrayWorker.finish_round = finish_with_nan


def repeat_site_sum(name):
    """An owner counts one site's sum twice. Every mark is still present."""
    combine = ParameterReduction.combine_segment

    def combine_with_repetition(self, number, site_segments):
        return combine(self, number, [*site_segments, site_segments[0]])

    ParameterReduction.combine_segment = combine_with_repetition


def drop_median_row(name):
    """The median leaves out one of the contributors that the record lists."""
    combine = MedianRule.combine_coordinates
    MedianRule.combine_coordinates = lambda self, rows, byzantine_count: combine(self, rows[1:], byzantine_count)


def keep_refused_work(name):
    """A worker advances its offset and its drift correction whether or not the round included it."""
    advance_to = CommittedModel.advance_to
    CommittedModel.advance_to = lambda self, head, is_included=False: advance_to(self, head, True)


def ignore_shard_cap(name):
    """The leader weighs by the uncapped sizes, and the workers do not scale their drift gain."""
    attempt.compute_shard_weights = lambda settings, shard_sizes: shard_sizes
    array_worker.compute_gain_factors = lambda settings, shard_sizes: [1.0] * len(shard_sizes)


def lower_quorum(name):
    apply_to = Membership.apply_to
    Membership.apply_to = lambda self, config: apply_to(msgspec.structs.replace(self, quorum=self.quorum - 1), config)


def accept_one_replica(name):
    if name.startswith("coordinator"):
        ReplicaSets.has_majority = lambda self, names: bool(names)


def skip_membership_storage(name):
    """A leader confirms a change that no replica has stored."""
    store_on_majority = ReplicaGroup.store_on_majority

    async def store_other_messages(self, replica_sets, route, message):
        if route is not routes.SET_MEMBERSHIP:
            await store_on_majority(self, replica_sets, route, message)

    ReplicaGroup.store_on_majority = store_other_messages


def lower_quorum_to_contributors(name):
    """The leader commits a lower Q by itself, if workers are absent."""

    def lower_quorum(membership, contributors, algorithm):
        return msgspec.structs.replace(membership, quorum=5) if 0 < len(contributors) < 9 else membership

    roster_changes.count_contributors = lower_quorum


def keep_lowered_quorum(name):
    """The leader counts returning workers, but never raises Q."""
    count_contributors = roster_changes.count_contributors

    def keep_quorum(membership, *arguments):
        return msgspec.structs.replace(count_contributors(membership, *arguments), quorum=membership.quorum)

    roster_changes.count_contributors = keep_quorum


def ignore_handovers(name):
    """The servers admit the first host of each index."""
    Roster.hosts = property(lambda self: self.first_hosts)
    membership_validation._find_handover_problem = lambda before, after: None  # It would refuse this defect's result.


def delay_loading(name):
    """replica-0 answers for 3 s before it has read its disk."""
    load = Chain.load

    async def load_late(*arguments):
        await asyncio.sleep(3)
        await load(*arguments)

    if name == "replica-0":
        Chain.load = load_late


def delay_stepping_down(name):
    """Widens the time in which a deposed leader has not noticed it."""
    if name == "coordinator-0":
        replica_watch.POLL_SECONDS = 1000
        _ignore_lost_lease()


def hang_in_long_round(name):
    """Rounds are estimated at 1,000 s. Worker 0 stays connected, but never finishes round 3."""
    finish_round = ArrayWorker.finish_round

    def finish_or_hang(self, *arguments):
        if self.verified_commit.round == 2:
            threading.Event().wait()
        return finish_round(self, *arguments)

    attempt.estimate_deadline = lambda *arguments: 1000.0
    if name == "worker-0":
        ArrayWorker.finish_round = finish_or_hang


def delay_reread_past_run_end(name):
    """reader-0 reads a model 1 s after the final commit, and lives 2 s longer than its main thread."""
    get_model = Client.get_model

    def get_model_late(self, round_number):
        list(self.follow_commits())
        time.sleep(1)
        return get_model(self, round_number)

    def delay_exit():
        threading.main_thread().join()
        time.sleep(2)

    if name == "reader-0":
        Client.get_model = get_model_late
        threading.Thread(target=delay_exit).start()


def delay_announcement(name):
    """Widens the time in which readers can see a round that the leader has not announced."""
    commit_record = leader.commit_record

    async def commit_and_sleep(*arguments):
        await commit_record(*arguments)
        await asyncio.sleep(0.5)

    leader.commit_record = commit_and_sleep


def hide_missing_rounds(name):
    """A replica that has skipped rounds reports every round."""
    MissingRounds.get_ranges = lambda self: ()
