"""A worker's part in replay audits, and the offline worker that a replayed script gets. journal/auditor.md."""
