# A restore accepts a new bucket before its second copy

**Found by** a model that tested changes of `--archive-url` on real processes. It is open.

**Symptom.** A cluster was lost after a change from bucket A to B, before the second copy. A restore from B exited with 0 and 5 of 10 archived records. After the second copy it had all 10.

**Cause.** Unlike a recovery, a restore requires no evidence that its bucket is complete.

**Rejected on paper.** Applying the recovery's check. Its evidence [counts only at the location's URL](bug-recovery-accepts-copied-location.md), which the metadata has and the bucket lacks.
It would also refuse a complete copy that was not yet verified, until someone with write access confirms it. No time remained to build and test that.

**Test.** `TestRestoreRefusesANewBucketBeforeTheSecondCopy` is expected to fail.
