# A restore read a bucket that the cluster had left

**Found by** a model that tested restores on real processes.

**Symptom.** After a rolling change of `--archive-url`, a restore with the earlier URL exited with 0. It had 1 of 10 records, no hold, and a deleted tenant.

**Cause.** Only [a recovery](bug-recovery-reads-abandoned-bucket.md) read `url-changes/`.

**Fix.** A restore fails if the bucket lacks the location of the latest change that it records. As for a recovery, a change that no node has recorded there cannot be detected.

**Cost.** If the new bucket is lost, the operator first deletes the object that the error names, which takes write access.

**Test.** `TestRestoreRefusesABucketThatTheClusterHasLeft`.
