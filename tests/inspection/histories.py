"""Changes the history in an archive, as a rollback or a fork does."""

from msgspec.structs import replace

from pullpush.storage.store import Store


def truncate_history(directory, last_round):
    for path in directory.glob("rounds/*"):
        if int(path.name[:8]) > last_round:
            path.unlink()


def fork_history(directory, records, first_round):
    """Stores `records` as a valid chain whose rounds from `first_round` on were committed by other attempts."""
    store = Store(directory)
    parent_attempt = records[first_round].commit.parent_attempt
    for record in records[first_round:]:
        attempt = f"2-{record.round:012}"
        for path in directory.glob(f"rounds/*.{record.commit.attempt}.*"):
            path.rename(path.with_name(path.name.replace(record.commit.attempt, attempt)))
        store.get_path(record.round, "record").unlink(missing_ok=True)
        store.write_record(
            replace(record, commit=replace(record.commit, attempt=attempt, parent_attempt=parent_attempt))
        )
        parent_attempt = attempt


def read_records(directory):
    store = Store(directory)
    return [store.read_record(number) for number in range(store.find_last_round() + 1)]


def read_files(directory):
    return {path.relative_to(directory): path.read_bytes() for path in directory.rglob("*") if path.is_file()}
