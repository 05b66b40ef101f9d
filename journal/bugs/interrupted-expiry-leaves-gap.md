# A recovery could keep a chain with a gap

**Found by** a model that looked for the [redaction's mistake of order](redaction-overwrites-only-copy.md) elsewhere.

**Symptom.** In a unit test, a chain whose third segment had been deleted passed for intact. A survivor that had missed the trim would keep offsets that nothing can read.

**Cause.** A recovery looked only for the first and the last segment. An expiry deletes the newest expired ones first, and can be interrupted.

**Fix.** If the bucket's newest segments let the survivor's first one expire, the recovery verifies the whole chain, and adopts the trim after a gap.

**Test.** `TestInspectionFindsTheGapOfAnInterruptedDeletion`.

**Cost.** One more listing for each tenant in a recovery.

**Rejected.** Deleting the oldest first: S3 can fail any part of a batch, and one request for each segment is slow.
