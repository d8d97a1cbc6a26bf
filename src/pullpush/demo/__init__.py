"""Synthetic tasks, attacks and stragglers for `pullpush demo` and the benchmarks."""
