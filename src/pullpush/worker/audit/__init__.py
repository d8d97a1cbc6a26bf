"""A worker's part in replay audits, and the stand-in for the run that a replayed script gets. journal/auditor.md."""
