# A recovery read a bucket that the cluster had left

**Found by** a model that tested recovery on real processes.

**Symptom.** During a change of `--archive-url`, a survivor with the old URL was recovered. It discarded the records that only the new bucket had.

**Cause.** Uploads require the bucket to have [the location](bug-url-change-to-copy-splits-chains.md) that the metadata names. A recovery required only the marker, which both buckets have.

**Fix.** Its first request checks the location. The group reports `recovery_waiting` until the node has the new URL.

**Test.** `TestRecoveryWaitsWhileItsBucketLacksTheLocation`.

**Limit.** A survivor whose metadata precedes the change cannot know of it.
