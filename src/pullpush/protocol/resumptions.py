"""Which of the operator's resumptions the replicas follow. No clock orders them; see journal/replica-currency.md."""

from collections.abc import Callable, Mapping

from pullpush.protocol.messages import ReplicaStatus
from pullpush.protocol.records import NO_RESUMPTION, Resumption


def is_unrelated(resumption: Resumption, status: ReplicaStatus) -> bool:
    """Returns whether a replica follows a resumption that was unknown when `resumption` was decided."""
    return not resumption.includes(status.resumption.generation) or resumption.is_unrelated(status.head)


def _is_opposed(resumption: Resumption, status: ReplicaStatus) -> bool:
    """Returns whether adopting `resumption` would cost a replica its rounds or its own resumption."""
    return is_unrelated(resumption, status) or (status.resumption != resumption and resumption.gives_up(status.head))


def choose_resumption(
    statuses: Mapping[str, ReplicaStatus], is_majority: Callable[[Mapping[str, ReplicaStatus]], bool]
) -> Resumption | None:
    """Returns the resumption in force, or None if the statuses do not show which one that is."""
    distinct = {status.resumption for status in statuses.values()} or {NO_RESUMPTION}
    candidates = sorted(distinct, key=lambda resumption: resumption.generation, reverse=True)
    if not any(_is_opposed(candidates[0], status) for status in statuses.values()):
        return candidates[0]
    for candidate in candidates:
        rivals = [other for other in candidates if not candidate.includes(other.generation)]
        supporters = {
            name: status
            for name, status in statuses.items()
            if status.resumption == candidate
            and not is_unrelated(candidate, status)
            and all(_is_opposed(rival, status) for rival in rivals)
        }
        if any(is_unrelated(candidate, status) for status in statuses.values()):
            # Old disks, and empty ones that copied them, can be a majority too. A ready replica has proof.
            if is_majority(supporters) and any(status.is_ready for status in supporters.values()):
                return candidate
            continue
        # An interrupted command can leave its decision on a minority, while the others commit more rounds.
        has_record = any(status.head and status.head.generation == candidate.generation for status in statuses.values())
        if has_record or is_majority(supporters):
            return candidate
    return None
