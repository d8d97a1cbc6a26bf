"""Finds the workers whose learning-rate schedule differs from the others'."""

from collections import Counter
from collections.abc import Mapping

from pullpush.config import Config


def find_outvoted_workers(digests: Mapping[int, str], config: Config) -> set[int]:
    """Returns the workers whose `schedule_digest` in `digests` at least half of the voters contradict.

    Whole digests are compared only if they have the same prefix before any colon. The suffix after a "|" is compared
    among all digests that have one. The opponents must be more than f. A single opponent suffices only if the quorum
    needs every worker, since that opponent could stop the run anyway.
    """
    suffixes = {worker: digest.partition("|")[2] for worker, digest in digests.items()}
    return _compare_digests(digests, config) | _compare_digests(suffixes, config)


def _compare_digests(digests: Mapping[int, str], config: Config) -> set[int]:
    counts = Counter(filter(None, digests.values()))
    group_counts = Counter(digest.rpartition(":")[0] for digest in counts.elements())
    min_opponent_count = max(config.byzantine_count + 1, 1 if config.quorum == config.worker_count else 2)
    return {
        worker
        for worker, digest in digests.items()
        if digest
        and group_counts[digest.rpartition(":")[0]] - counts[digest] >= max(min_opponent_count, counts[digest])
    }
