# A copied location ended a recovery's wait

**Found by** a model that tested recoveries on real processes. It was a gap in [an earlier fix](recovery-reads-abandoned-bucket.md), and was not released.

**Symptom.** A survivor had missed a change from bucket A to B, and waited in A. The operator copied B to A. The recovery continued once `locations/NONCE` had arrived, and kept 5 of 10 archived records.

**Cause.** Three rounds of fixes each took some object as proof that its bucket is complete, although a copy can bring any object, in any order and either direction.

**Invariant.** A recovery trusts a bucket only on a statement about that very URL and announcement, from an author who can know: a leader by its replicated state, the node that announces the first location, or the operator.
Any other object can start a wait, and never ends one.

**Fix.** If the bucket records a change that the survivor has missed, or the metadata's location has another URL than the survivor, no verified head and no list counts.
The status names an object in `completions/` whose name is a hash of the URL and all of those locations.
Each location has a higher `next_id` than its predecessor, so that the record of an earlier change is not mistaken for a missed one.
Two shortcuts that broke the invariant are deleted: [the reuse of a nonce](repeated-url-change-reuses-evidence.md) and [the completion by a node with an earlier URL](reverted-url-counts-as-complete.md).

**Rejected on paper.** Requiring `completions/NONCE` of each missed location, as the finder proposed: if B has that object, the copy brings it first.

**Cost.** Where nodes have different URLs of one bucket, a recovery can wait for the operator although nothing was copied.

**Tests.** `TestRecoveryWaitsAfterARollingChangeOfTheURLThatTheSurvivorHasMissed`, which now requires the wait to outlast the copied location, `TestRecoveryIgnoresAVerificationAtAnotherURL`, and for the order `TestRecoveryIgnoresTheRecordOfAnEarlierChangeOfTheURL`.
