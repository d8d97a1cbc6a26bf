"""Reads a replica's directory as docs/storage.md specifies it, with none of the product's code."""

import itertools
import json
import math
import os
from pathlib import Path

import blake3
import numpy as np
from msgspec import Struct

from harness.faults import marks
from harness.faults.marks import Average
from harness.faults.membership import Membership, parse_membership

_BLOCK_BYTES = 4 * marks.BLOCK_SIZE


class StoredRound(Struct, kw_only=True):
    """A round whose record and aggregate are both intact on one disk."""

    round: int
    attempt: str = ""
    parent_hash: str
    model_hash: str
    trusts: dict[int, float]
    """By sealed worker."""
    contributors: list[int]
    membership: Membership
    previous_replicas: tuple[str, ...] = ()
    marks: dict[int, list[int]] = {}
    traces: list[tuple[int, int]] = []
    samples: list[tuple[float, ...]] = []
    """Under a coordinate-wise rule, which leaves no `marks`."""
    average: Average | None = None
    """None for a model that really trains, whose updates the rule may clip, and for an aggregate of 3 bits."""
    replayed_hash: str | None = None
    """None if an earlier round on this disk is missing or damaged."""
    probe: list[float] | None = None


class DiskSummary(Struct):
    replica: str
    rounds: list[StoredRound]
    damaged_files: list[str]
    wrong_snapshots: list[str]
    """Snapshots with a valid digest whose content differs from the replayed state."""
    settings: dict = {}
    """Those of the manifest, in which no value is "auto"."""
    position: tuple[int, int] = (0, 0)
    """The `Membership.position` of the newest membership on this disk."""


def read_checked(path):
    """Returns a file without its trailing digest, or None if it is missing or damaged."""
    data = path.read_bytes() if path.exists() else b""
    return data[:-32] if blake3.blake3(data[:-32]).digest() == data[-32:] else None


def damage_file(path, damage, generator):
    content = bytearray(path.read_bytes())
    if damage == "flipped byte":
        content[generator.randrange(len(content))] ^= 1 << generator.randrange(8)
        path.write_bytes(content)
    elif damage == "truncated file":
        os.truncate(path, generator.randrange(len(content)))
    else:
        path.unlink()


def read_retention(directory):
    """Returns the rounds that a replica has deleted, and the `rounds` directory of their archive."""
    retention = json.loads(read_checked(directory / "retention") or "{}")
    rounds = {number for first, last in retention.get("deleted_rounds", ()) for number in range(first, last + 1)}
    return rounds, Path(retention.get("archive", ""), "rounds")


def locate_payload(directory, name):
    """Returns the path of an aggregate or a snapshot part. A deleted round counts only while its archive has it."""
    if (path := directory / "rounds" / name).exists():
        return path
    deleted_rounds, archive = read_retention(directory)
    return archive / name if int(name[:8]) in deleted_rounds else path


def list_holders(directory, commit):
    """Returns the replicas in `directory` that hold the files of a round, whether or not they are members."""
    payload = "aggregate" if commit.round else "snapshot0"
    record, payload = f"{commit.round:08}.record", f"{commit.round:08}.{commit.attempt}.{payload}"
    directories = [path for path in sorted(directory.iterdir()) if (path / "rounds" / record).exists()]
    return tuple(path.name for path in directories if locate_payload(path, payload).exists())


def list_stored_rounds(directory):
    """Returns the rounds with a record and an aggregate or, for round 0, a snapshot. It reads only the files' names."""
    names = [path.name for path in directory.glob("rounds/*")]
    recorded = {int(name[:8]) for name in names if name.endswith(".record")}
    deleted_rounds, archive = read_retention(directory)
    if deleted_rounds:
        names += [path.name for path in archive.glob("*.aggregate") if int(path.name[:8]) in deleted_rounds]
    return recorded & {
        int(name[:8]) for name in names if name.endswith(".aggregate" if int(name[:8]) else ".snapshot0")
    }


def read_last_position(directory):
    """Returns the resume count and the round of the newest intact record, by which records supersede each other."""
    for path in sorted(directory.glob("rounds/*.record"), reverse=True):
        if text := read_checked(path):
            record = json.loads(text)
            return record.get("generation", 0), record["commit"]["round"]
    return 0, -1


def read_revoked(directory):
    return set(json.loads(read_checked(directory / "decisions") or "{}").get("revoked", ()))


def read_membership_position(directory):
    """Returns the `Membership.position` of the `membership` file, or (0, 0) if that has none."""
    accepted = json.loads(read_checked(directory / "membership") or "{}").get("accepted")
    return parse_membership(accepted["membership"]).position if accepted else (0, 0)


def _get_padded_size(spec, alignment):
    return math.ceil(math.prod(spec["shape"]) * np.dtype(spec["dtype"]).itemsize / alignment) * alignment


def _get_views(data, specs, alignment):
    """Returns the tensors that `data` holds consecutively, each padded to a multiple of `alignment` bytes."""
    offsets = itertools.accumulate((_get_padded_size(spec, alignment) for spec in specs), initial=0)
    return {
        spec["name"]: np.ndarray(spec["shape"], spec["dtype"], data, offset)
        for spec, offset in zip(specs, offsets, strict=False)
    }


class _Replay:
    """The state of a model with aggregates of 3 or 8 bits, float32 parameters, and no tied tensors."""

    def __init__(self, manifest):
        self.bits = manifest["download_bits"]
        assert self.bits in (3, 8)
        self.parameter_specs = [spec for spec in manifest["tensors"] if "kind" not in spec]
        specs = sorted(manifest["tensors"], key=lambda spec: spec["dtype"])
        self.buffer_specs = [spec for spec in specs if spec.get("kind") == "buffer"]
        self.frozen_specs = [spec for spec in specs if spec.get("kind") == "constant"]
        block_count = sum(_get_padded_size(spec, _BLOCK_BYTES) for spec in self.parameter_specs) // _BLOCK_BYTES
        slice_count = manifest["slice_count"]
        bounds = [block_count * index // slice_count for index in range(slice_count + 1)]
        self.slices = [slice(*pair) for pair in itertools.pairwise(bounds)]
        self.parameters, self.velocity, self.update = np.zeros((3, block_count, marks.BLOCK_SIZE), np.float32)
        self.buffers = bytes(sum(_get_padded_size(spec, 8) for spec in self.buffer_specs))
        self.update_buffers = self.buffers
        self.frozen = b""
        self.is_gated = manifest.get("outer_optimizer") == "gated_nesterov"

    def load_initial_snapshot(self, prefix):
        """A damaged part stays zero, which is its value in the fault suite's model."""
        *parts, buffers, self.frozen = (read_checked(Path(f"{prefix}{index}")) for index in range(len(self.slices) + 2))
        for rows, part in zip(self.slices, parts, strict=True):
            if part:
                self.parameters[rows].flat = np.frombuffer(part, "<f4")
        self.buffers = buffers or self.buffers

    def _split_tensors(self, blocks, buffers):
        return _get_views(blocks, self.parameter_specs, _BLOCK_BYTES) | _get_views(buffers, self.buffer_specs, 8)

    def get_aggregate(self):
        return self._split_tensors(self.update, self.update_buffers)

    def get_model(self):
        return self._split_tensors(self.parameters, self.buffers) | _get_views(self.frozen, self.frozen_specs, 8)

    def decode_aggregate(self, data, expected_hashes):
        """Sets `update` and `update_buffers`. Returns whether `data` matches the record's hashes."""
        sizes = [(rows.stop - rows.start) * (4 + marks.BLOCK_SIZE * self.bits // 8) for rows in self.slices]
        offsets = [0, *itertools.accumulate(sizes), len(data)]
        parts = [memoryview(data)[first:end] for first, end in itertools.pairwise(offsets)]
        if [blake3.blake3(part).hexdigest() for part in parts] != expected_hashes:
            return False
        for rows, part in zip(self.slices, parts, strict=False):
            scales = np.frombuffer(part, "<f4", rows.stop - rows.start)
            codes = np.frombuffer(part, np.uint8, offset=scales.nbytes).reshape(len(scales), -1)
            if self.bits == 3:
                words = sum(codes[:, 32 * index :][:, :32].astype(np.uint32) << 8 * index for index in range(3))
                codes = np.hstack([words >> 3 * index & 7 for index in range(8)])
            values = codes.astype(np.float32) - np.float32(2 ** (self.bits - 1))
            np.multiply(values, scales[:, None], out=self.update[rows])
        self.update_buffers = bytes(parts[-1])
        return True

    def _rebase_layers(self, layers):
        """Replays a calibration round, which changes only `layers` and keeps their function."""
        self.buffers = bytearray(self.buffers)
        model, aggregate = self.get_model(), self.get_aggregate()
        prefixes = [name.removesuffix("running_mean") for name in sorted(model) if name.endswith("running_mean")]
        for index, eps in layers:
            names = [prefixes[index] + suffix for suffix in ("weight", "bias", "running_mean", "running_var")]
            weight, bias, mean, variance = (model[name].astype(np.float64) for name in names)
            new_mean, new_variance = (aggregate[name].astype(np.float64) for name in names[2:])
            slope = weight / np.sqrt(np.maximum(variance, 0) + eps)
            weight, bias = slope * np.sqrt(np.maximum(new_variance, 0) + eps), bias + slope * (new_mean - mean)
            for name, values in zip(names, (weight, bias, new_mean, new_variance), strict=True):
                model[name][:] = values

    def apply_update(self, commit):
        if commit.get("rebased_layers") is not None:
            return self._rebase_layers(commit["rebased_layers"])
        if commit["round"]:
            self.buffers = self.update_buffers
        momentum = np.float32(commit["outer_momentum"])
        rate = np.float32(commit["outer_rate"])
        for rows in np.array_split(np.arange(len(self.update)), math.ceil(len(self.update) / 256)):
            chunk = slice(rows[0], rows[-1] + 1)
            momenta = momentum * (self.update[chunk].any(axis=1, keepdims=True) | (not self.is_gated))
            self.velocity[chunk] = momenta * self.velocity[chunk] + self.update[chunk]
            self.parameters[chunk] += rate * (self.update[chunk] + momenta * self.velocity[chunk])

    def get_snapshot_parts(self, round_number):
        arrays = [self.parameters, self.velocity] if round_number else [self.parameters]
        return [*(b"".join(array[rows].tobytes() for array in arrays) for rows in self.slices), self.buffers]


def summarize_disk(directory, worker_count):
    """Verifies every file of a stopped replica, replays its rounds from round 0, and decodes their marks.

    `worker_count` is that for which the marked model was created, or None for a model without marks.
    """
    summary = DiskSummary(directory.name, [], [], [], position=read_membership_position(directory))
    replay = None
    replayed_round = -1
    for path in sorted(directory.glob("rounds/*.record")):
        if (text := read_checked(path)) is None:
            summary.damaged_files.append(path.name)
            continue
        record = json.loads(text)
        commit = record["commit"]
        number = record["commit"]["round"]
        if number == 0:
            replay = _Replay(record["manifest"])
            summary.settings = record["manifest"]["settings"]
        if replay is None:
            continue
        prefix = f"{number:08}.{commit['attempt']}"
        stored = StoredRound(
            round=number,
            attempt=commit["attempt"],
            parent_hash=commit["parent_hash"],
            model_hash=commit["model_hash"],
            trusts={entry[0]: entry[3] for entry in record.get("sealed", [])},
            contributors=record.get("contributors", []),
            membership=parse_membership(record["membership"]),
            previous_replicas=tuple(record.get("previous_replicas", ())),
        )
        if number:
            aggregate = locate_payload(directory, f"{prefix}.aggregate")
            if not (aggregate.exists() and replay.decode_aggregate(aggregate.read_bytes(), commit["aggregate_hashes"])):
                summary.damaged_files.append(aggregate.name)
                continue
            _decode_update(stored, replay.get_aggregate(), worker_count, is_precise=replay.bits == 8)
        else:
            replay.load_initial_snapshot(path.with_name(f"{prefix}.snapshot"))
        if number == replayed_round + 1:
            replayed_round = number
            replay.apply_update(commit)
            model = replay.get_model()
            stored.replayed_hash = marks.hash_model(model)
            stored.probe = marks.get_probe(model) if worker_count else None
            _check_snapshots(summary, directory, f"{prefix}.snapshot", replay, number)
        summary.rounds.append(stored)
        summary.position = max(summary.position, stored.membership.position)
    return summary


def _decode_update(stored, update, worker_count, *, is_precise):
    if worker_count:
        stored.marks, stored.traces = marks.decode_marks(update, worker_count, stored.round, is_precise=is_precise)
        stored.samples = marks.decode_samples(update)
        if is_precise and marks.EMBEDDED_NAME not in update:
            stored.average = marks.measure_average(update, worker_count, stored.round, stored.marks)


def _check_snapshots(summary, directory, prefix, replay, round_number):
    paths = [locate_payload(directory, f"{prefix}{index}") for index in range(len(replay.slices) + 1)]
    if round_number and not any(path.exists() for path in paths):
        return
    for path, expected in zip(paths, replay.get_snapshot_parts(round_number), strict=True):
        if (actual := read_checked(path)) is None:
            summary.damaged_files.append(path.name)
        elif actual != expected:
            summary.wrong_snapshots.append(path.name)
