"""Which reports of an unreachable aggregator move slices. HANG-136."""

from types import SimpleNamespace

from pullpush.server.coordinator.reachability import REPORT_TIMEOUT_SECONDS, Exclusions, Reachability

CONFIG = SimpleNamespace(worker_sites=["a"] * 18 + ["b"] * 2, byzantine_count=2)


def find_exclusions(reporters, now=1.0):
    reachability = Reachability()
    for worker in reporters:
        reachability.add_report("aggregator-0", worker, 0.0)
    reachability.remove_outdated_reports(["aggregator-0"], set(range(20)), now)
    return reachability.find_exclusions(CONFIG, set(range(20)))


def test_f_workers_move_only_the_slices_of_a_site_that_they_fill():
    assert find_exclusions([0, 1, 1]) == find_exclusions([0, 19]) == Exclusions()
    assert find_exclusions([18, 19]) == Exclusions(site_aggregators={("b", "aggregator-0")})


def test_more_workers_exclude_an_aggregator_until_their_reports_expire():
    assert find_exclusions([0, 1, 2]) == Exclusions({("a", "aggregator-0")}, {"aggregator-0"}, has_cut_link=True)
    assert find_exclusions([0, 1, 2], REPORT_TIMEOUT_SECONDS) == Exclusions()
