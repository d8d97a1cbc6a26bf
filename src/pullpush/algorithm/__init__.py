"""The numerical method: NumPy and Numba on flat arrays, with no I/O."""
