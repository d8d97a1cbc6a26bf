"""Identifies the updates in an aggregate of `median` or `trimmed_mean`, with none of the product's code."""

import itertools

import numpy as np

from harness.faults.marks import generate_samples

SAMPLE_TOLERANCE = 0.1
"""The samples are integers up to 8, which the 8-bit aggregate rounds by up to 0.07."""


def match_updates(algorithm, stored, candidates):
    """Returns the marks by worker whose samples combine to `stored.samples`, or none if no choice of them does.

    `candidates` has the Sent events of each recorded contributor: a worker that restarted may have several.
    """
    trim_count = (len(candidates) - 1) // 2
    if algorithm.rule == "trimmed_mean":
        trim_count = min(trim_count, int(algorithm.byzantine_fraction * stored.membership.worker_count + 1e-9))
    choices = [
        [(sent, sent.update_factor * generate_samples(sent.round, sent.mark)) for sent in reversed(events)]
        for events in candidates
    ]
    for choice in itertools.product(*choices) if choices else ():
        rows = np.sort([samples for _, samples in choice], axis=0)
        expected = rows[trim_count : len(rows) - trim_count].mean(axis=0)
        if np.abs(np.array(stored.samples) - expected).max() < SAMPLE_TOLERANCE:
            return {sent.worker: [sent.mark] for sent, _ in choice}
    return {}
