# OTHER-20: a worker logged `resume` as a wrong download

**Found by** the long fault suite, seed 6501. A worker logged that it "downloads the whole state again", and then exited as it must.

**Cause.** It learned of the `resume` during a download, and both causes raise IntegrityError.

**Fix.** The connection's own error is raised at once. That costs nothing.

**Test.** `tests/server/test_forked_download.py`.
