# Replicas evicted the last copy of records that the bucket had lost

**Found by** a model that tested real processes. **Fixed.**

**Symptom.** The path of a bucket began to lead to a copy without the newest segments. The replicas had all 8 records, and evicted them. Reads got `THROTTLED`, uploads stopped, and a restore gave 4 of 12 records.

**Cause.** An eviction trusted the entry that names a segment, however old. Only a change of the URL started a verification.

**Fix.** Each eviction follows a confirmation of its segments, and the leader uploads again what the bucket lacks. [The design](../archive-gaps.md) has the options.

**Cost.** See the design.

**Tests.** `TestReplicasUploadTheirAppendsAgainAfterARollbackOfTheBucket` and `TestBucketThatLosesObjectsCostsNoRecordWithAnotherCopy`.
