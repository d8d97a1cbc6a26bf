"""Adapters for training frameworks. Each is imported only by a script that uses its framework."""
