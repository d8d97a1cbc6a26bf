"""A single-process simulation of a training run, on the product's own algorithm/ code."""
