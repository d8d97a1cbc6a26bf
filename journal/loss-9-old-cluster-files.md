# LOSS-9: old cluster files lowered a raised quorum

**Found by** the tester of recovery. Two of three hosts were restored from images, and the quorum fell from 4 to 1 without any edit.

**Cause.** The leader adopted whatever a majority of the replicas' files said. It could not tell an old file from an edit.

**Fix.** A file has a version, the committed membership stores the newest that was adopted, and files with an older one change nothing. The version has two
parts. `run.revision` is raised by `init` in the bundles whenever the operator's file has changed; it exposes an old bundle on a current disk. Files are also
edited by hand, which leaves the revision as it is. So each replica stores what its file proposes and the round in which it saw that change. An image brings
this record back together with the file, and an empty disk has seen no change at all. An operator's own return to an earlier value is a new edit, and counts.

**Rejected.** The file's modification time is a clock. A digest that marks a bundle as edited would ignore an edit by hand that restores the original value.

**Limit.** An old file without a revision that is copied over a current disk cannot be told from an edit by hand. An edit is protected once a round has committed with it.

**Tests.** tests/faults/test_file_versions.py and tests/server/test_file_revisions.py.
