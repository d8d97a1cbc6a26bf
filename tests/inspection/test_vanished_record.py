"""A reader of stopped replicas retries if their newest record is removed while it reads."""

import shutil
from pathlib import Path

import pytest

from pullpush import UnavailableError
from pullpush.storage.head import read_stored_head
from pullpush.storage.store import Store


def test_record_that_is_removed_between_two_listings_is_a_transient_error(tmp_path):
    """OTHER-26"""

    class ShrinkingStore(Store):
        def find_last_round(self):
            last_round = super().find_last_round()
            self.get_path(last_round, "record").unlink()
            return last_round

    store = ShrinkingStore(shutil.copytree(Path(__file__).parent / "stored_run", tmp_path / "replica-0"))
    with pytest.raises(UnavailableError, match="was removed"):
        read_stored_head([store], is_archive=False)


def test_record_that_is_removed_before_it_is_read_is_a_transient_error(tmp_path):
    class ShrinkingStore(Store):
        def read_record(self, round_number):
            self.get_path(round_number, "record").unlink(missing_ok=True)
            return super().read_record(round_number)

    store = ShrinkingStore(shutil.copytree(Path(__file__).parent / "stored_run", tmp_path / "replica-0"))
    with pytest.raises(UnavailableError, match="was removed"):
        read_stored_head([store], is_archive=False)


def test_directory_that_is_removed_before_it_is_listed_has_no_round(tmp_path, monkeypatch):
    store = Store(tmp_path / "removed")
    monkeypatch.setattr(Path, "is_dir", lambda _: True)
    assert store.find_last_round() == -1
