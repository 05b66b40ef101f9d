# A late copy into a directory bucket counted as complete before it was durable

**Found by** a model that tested real processes. **Fixed.**

**Symptom.** An old bucket returned, and the operator copied its objects and deleted it once the problems had ended. After a power loss a copied segment was empty, and 3 of 6 records had no copy.

**Cause.** Only the handover synced the bucket. A later verification read the page cache.

**Fix.** A verification and a confirmation sync each segment and its directories. A verification reads the blocks after that, from the disk.

**Cost.** One sync for each such segment in a directory bucket, and nothing in S3.

**Tests.** `TestVerificationsAndConfirmationsSyncEachSegment`. The case with a power loss on ext4 passes.
