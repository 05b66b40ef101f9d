# A restore read a bucket that the cluster had left

**Found by** a model that tested restores on real processes.

**Symptom.** After a rolling change of `--archive-url`, a restore with the earlier URL exited with 0. It had 1 of 10 records, no hold, and a deleted tenant.

**Cause.** Only [a recovery](recovery-reads-abandoned-bucket.md) read `url-changes/`.

**Fix.** A restore fails if the bucket lacks the location of the latest change that it records.

**Cost.** If the new bucket is lost, the operator first deletes the object that the error names, which takes write access.

**Test.** `TestRestoreRefusesABucketThatTheClusterHasLeft`.

## A change that the old bucket does not record

**Found by** a model that left a read-only S3 bucket in a rolling restart. A restore from it exited with 0 and had 2 of 8 records.

**Cause.** A restore reads only the bucket. If that is read-only, or no node with its URL learns of the change, its content equals that of a cluster which was lost before the change.
This was filed as inherent, because waiting for the record would keep a cluster from leaving a failed bucket.

**Fix.** From format version 4, the new bucket is unusable until [the old one has the record](../archive-handover.md), or the operator states that it is lost.
`TestMoveWaitsWhileTheOldBucketIsReadOnly` and `TestChangeOfTheURLToAnOutdatedCopyLosesNoRecord` show it.

**Fix of the report.** A node discarded the error of the put. Its `archive_failing` now has that error, until it gets the new URL.

**Test.** `TestNodeReportsAChangeOfTheURLThatItCannotRecord`.
