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

**Inherent.** If all other nodes get the new URL at once, or the old bucket is read-only, nothing writes to it, so the survivor can reach no evidence of the change.
Its disk, its flags and its bucket are then the same as if the others had been lost at their restart, without a change. That recovery must finish, so this one does too.
Only the change itself could leave evidence, by waiting for the old bucket or for every node. The first would keep a cluster from leaving a lost bucket.
With the second, the same records would be on the two lost disks alone, and in no bucket.
`TestRecoveryWaitsAfterASimultaneousChangeOfTheURLThatTheSurvivorHasMissed` is expected to fail.

**Rejected.** Storing the earlier URL so that a restarted node writes the object: its credentials are those of the new bucket, and the operator has withdrawn that URL.
