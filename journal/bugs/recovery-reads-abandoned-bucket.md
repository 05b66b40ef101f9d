# A recovery read a bucket that the cluster had left

**Found by** a model that tested recovery on real processes.

**Symptom.** During a change of `--archive-url`, a survivor with the old URL was recovered. It discarded the records that only the new bucket had.

**Cause.** Uploads require the bucket to have [the location](url-change-to-copy-splits-chains.md) that the metadata names. A recovery required only the marker, which both buckets have.

**Fix.** Its first request checks the location. The group reports `recovery_waiting` until the node has the new URL.

**Test.** `TestRecoveryWaitsWhileItsBucketLacksTheLocation`.

## A survivor whose metadata precedes the change

It found its location in the old bucket, and recovered from that.

**Fix.** A node that still has the old URL when it learns of the change stores `url-changes/NEXT_ID-NONCE` in its bucket. A recovery requires the location that such an object names, unless its own is later.
If the new bucket is lost, the operator deletes the object, as the status says.

**Test.** `TestRecoveryWaitsAfterARollingChangeOfTheURLThatTheSurvivorHasMissed`.

## A change that the old bucket does not record

If all other nodes got the new URL at once, or the old bucket was read-only, nothing wrote to it, so the survivor could reach no evidence of the change. This was filed as inherent.

**Fix.** From format version 4, no node uploads to the new bucket before [the old one has the record](../archive-handover.md), unless the operator states that it is lost.

**Test.** `TestRecoveryWaitsAfterASimultaneousChangeOfTheURLThatTheSurvivorHasMissed`.
