"""A worker reports an upload that has crashed."""

import numpy as np
import pytest

from harness.clusters import start_array_cluster
from pullpush import ArrayWorker
from pullpush.config import RunSettings
from pullpush.worker.uploader import Uploader

TENSORS = {"weight": np.zeros(4, np.float32)}


@pytest.mark.timeout(60)
def test_exception_of_an_upload_is_raised(tmp_path, monkeypatch):
    async def raise_memory_error(*arguments):
        raise MemoryError("upload")

    monkeypatch.setattr(Uploader, "_send_slice", raise_memory_error)
    with (
        start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=1, local_steps=1)) as cluster,
        ArrayWorker(TENSORS, cluster.config.path, index=0) as worker,
    ):
        worker.begin_round()
        with pytest.raises(MemoryError, match="upload"):
            worker.finish_round(1, 1.0)
