"""Adapters for training frameworks. None of them is imported unless the script uses it."""
