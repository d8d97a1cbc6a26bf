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
