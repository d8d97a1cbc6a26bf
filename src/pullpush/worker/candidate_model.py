"""The model that a sealed attempt would commit, which a worker derives while it waits for the commit."""

from pullpush.algorithm.kernels import Bytes
from pullpush.algorithm.outer.interface import OuterCoefficients
from pullpush.protocol.records import AttemptId, Commit
from pullpush.storage.model_state import ModelState, Observer, check_model_hash


class CandidateModel:
    """Has its own arrays, so an attempt that fails leaves the committed model untouched."""

    def __init__(self, committed: ModelState) -> None:
        self.attempt_id: AttemptId | None = None
        self.applied_indices: set[int] = set()
        self._state = ModelState(committed.slicing, committed.constants)
        self._coefficients: OuterCoefficients
        self._model_hash = ""

    def begin_attempt(self, attempt_id: AttemptId, coefficients: OuterCoefficients) -> None:
        """Forgets the applied slices."""
        self.attempt_id = attempt_id
        self.applied_indices = set()
        self._coefficients = coefficients

    def is_derived_for(self, commit: Commit) -> bool:
        """Returns whether the attempt and its coefficients are those of `commit`."""
        return self.attempt_id == commit.id and self._coefficients == commit.outer_coefficients

    def apply_slice(self, index: int, payload: Bytes, parent: ModelState, observe: Observer | None = None) -> None:
        """Applies a slice that is not in `applied_indices`, and hashes the model after the last one."""
        self._state.apply_slice(index, payload, self._coefficients, parent=parent, observe=observe)
        self.applied_indices.add(index)
        if len(self.applied_indices) == len(parent.slicing.indices):
            self._model_hash = self._state.compute_hash()

    def exchange_state(self, commit: Commit, parent: ModelState) -> ModelState:
        """Returns the complete model and takes over the arrays of `parent`. Raises IntegrityError for a wrong hash."""
        self.attempt_id = None
        check_model_hash(commit, self._model_hash)
        state = self._state
        self._state = parent
        return state
