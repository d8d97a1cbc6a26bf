"""Starts and supervises the processes of a run, for `local/` and `deploy/`."""
