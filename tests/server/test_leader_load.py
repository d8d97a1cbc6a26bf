"""The leader's work that must not grow with each worker's message, or fall into a round's sync."""

import asyncio
import gc
import weakref
from types import SimpleNamespace
from unittest import mock

from msgspec.structs import replace

from harness.audit_fleet import AuditFleet
from pullpush.algorithm.audit import spares
from pullpush.concurrency import Signal, race
from pullpush.protocol.roster import Handover, Roster
from pullpush.server.coordinator import collector, garbage_collection
from pullpush.server.coordinator.audits.history import AuditHistory
from tests.server.builders import create_config


def test_round_is_checked_again_only_once_the_expected_contributions_are_complete(monkeypatch):
    monkeypatch.setattr(collector, "MIN_WAIT_SECONDS", 1000)

    async def count_deliveries():
        state = SimpleNamespace(config=SimpleNamespace(quorum=5), contributions={})
        owner = SimpleNamespace(state=state, changed=Signal())
        waiting = asyncio.create_task(collector.Collector._wait_for_change(owner, 1000, expected_count=8))
        while not waiting.done():
            state.contributions[len(state.contributions)] = None
            owner.changed.notify()
            for _ in range(5):
                await asyncio.sleep(0)
        return len(state.contributions)

    assert asyncio.run(count_deliveries()) == 8


def test_leader_that_is_never_idle_still_collects_old_garbage(monkeypatch):
    monkeypatch.setattr(garbage_collection, "MIN_INTERVAL_SECONDS", 0.01)
    thresholds = gc.get_threshold()

    def create_cycle():
        cycle = mock.Mock()
        cycle.next = cycle
        gc.collect()  # Moves it to the oldest generation.
        return weakref.ref(cycle)

    async def wait_until_collected(reference):
        while reference():
            await asyncio.sleep(0.01)

    asyncio.run(race(garbage_collection.collect_garbage(lambda: False), wait_until_collected(create_cycle())))
    assert gc.get_threshold() == thresholds


def test_mass_handover_copies_the_audit_history_once():
    fleet = AuditFleet(40)
    fleet.run_rounds(2)
    roster = Roster.from_config(create_config(worker_count=40))
    roster = replace(roster, handovers=tuple(Handover(i, roster.hosts[i], f"new-{i}") for i in range(20)))
    with mock.patch.object(spares, "copy_table", wraps=spares.copy_table) as copy_table:
        state = AuditHistory(fleet.state).follow_roster(roster).state
    assert state.standings.has_valid_state.tolist() == [False] * 20 + [True] * 20
    assert sum(call.args[0] is not fleet.state.standings for call in copy_table.call_args_list) == 1
