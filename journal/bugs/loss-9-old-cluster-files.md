# LOSS-9: old cluster files lowered a raised quorum

**Found by** the tester of recovery. Two of three hosts were restored from images, and the quorum fell from 4 to 1 without any edit.

**Cause.** The leader adopted whatever a majority of the replicas' files said. It could not tell an old file from an edit.

**Fix.** A file has a version, the committed membership stores the newest that was adopted, and files with an older one change nothing. The version has two
parts. `run.revision` is raised by `init` in the bundles whenever the operator's file has changed; it exposes an old bundle on a current disk. Files are also
edited by hand, which leaves the revision as it is. So each replica stores what its file proposes and the round in which it saw that change. An image brings
this record back together with the file, and an empty disk has seen no change at all. An operator's own return to an earlier value is a new edit, and counts.

**Rejected.** The file's modification time is a clock. A digest that marks a bundle as edited would ignore an edit by hand that restores the original value.

**Three remainders**, the first two found by a reader of the fix, and each reproduced by a test.

| How it showed | Cause | Fix |
|---|---|---|
| A file without a revision, copied to most hosts, lowered the quorum. | It inherited the revision in force. | It has revision 0. Inheriting only after an edit that the replica saw would have left the copy onto a current disk open. |
| Images from before an upgrade undid a quorum that was raised with the upgrade. | Neither the images nor the upgraded disks had a record of edits, so their versions were equal. | Once a proposal is in force, its version has at least round 1, which a file without a seen edit never reaches. |
| An image whose file had changed before its replica saw that undid a later edit. | The replica dated the change by the round in which it became ready. | A change from before a start is dated by the disk's last round. |

**Cost.** Once a run has adopted a revision, the operator's own file, which has none, changes nothing if it is copied in place of a bundle's. `status` says so.

**Limit.** The version orders what `init` writes completely. Edits by hand within one revision are ordered by round, so two of them in one round are not, and copying
the unedited bundle over such an edit is the same event as taking it back by hand. An edit is protected once a round has committed with it.

**Tests.** tests/faults/test_file_versions.py and tests/server/test_file_revisions.py.

**Since 0.3.0** files do not vote, and each version of the operator's file applies at most once; see [committed-membership.md](../committed-membership.md). The tests are in the same files.
