"""The `array_worker` of a replayed script. It has no connection, and writes none of the worker's files."""

import os
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

from pullpush.algorithm.kernels import Bytes
from pullpush.config import Config
from pullpush.protocol.layout import Array, TensorSpec
from pullpush.protocol.records import FORMAT_VERSION, Commit, Manifest, resolve_fixed_settings
from pullpush.worker.array_worker import ArrayWorker
from pullpush.worker.audit.machine_faults import install_fault_hook
from pullpush.worker.audit.replay_files import ReplayInputs, ReplaySetup, read_message
from pullpush.worker.environment import REPLAY_DIRECTORY_VARIABLE, resolve_worker_index
from pullpush.worker.transfers import order_slices
from pullpush.worker.unconnected_arrays import create_arrays

SELF_TEST_RUN_ID = "self-test"


class OfflineWorker(ArrayWorker):
    """An `ArrayWorker` without a connection, which a driver advances from round to round."""

    def __init__(
        self, tensors: Mapping[str, Array], config: Config, specs: tuple[TensorSpec, ...], index: int | None
    ) -> None:
        self.directory = Path(os.environ[REPLAY_DIRECTORY_VARIABLE])
        self.setup = read_message(self.directory / "setup", ReplaySetup)
        install_fault_hook(self.directory)
        self.inputs = ReplayInputs(Path(self.setup.input_directory))
        self.config = config
        self.index = resolve_worker_index(config, index)
        self.milestones = {}
        manifest = self.setup.manifest or Manifest(
            format_version=FORMAT_VERSION,
            run_id=SELF_TEST_RUN_ID,
            tensors=specs,
            slice_count=1,
            download_bits=32,
            snapshot_interval=1,
            settings=resolve_fixed_settings(config),
            seed=config.run.seed or 0,
        )
        self.algorithm, self.seed = manifest.get_algorithm(config), manifest.seed
        self._set_arrays(create_arrays(manifest, self.algorithm))
        self.layout.check_specs(specs)
        if self.setup.manifest is None:
            self.arrays.committed.load_tensors(tensors)
        self.parent = Commit(round=0, attempt="", parent_hash="", model_hash="")
        """The commit that `arrays.committed` holds."""

    @property
    def verified_commit(self) -> Commit:
        return self.parent

    def close(self) -> None:
        pass

    def declare_classes(self, labels: Iterable[tuple[int, str]]) -> None:
        pass

    def apply_commit(self, commit: Commit, aggregate: Sequence[Bytes]) -> None:
        """Absorbs a commit that includes this worker's upload, in the order in which a worker does."""
        arrays = self.arrays
        arrays.scale_correction(commit.correction_factor)
        for index in order_slices(arrays.slicing, self.index):
            arrays.committed.apply_slice(
                index, aggregate[index], commit.outer_coefficients, observe=arrays.consensus.absorb_aggregate
            )
