# A recovery keeps the floor of records that it has lost

**Found by** the model that wrote streams, from the code. Another one reproduced it.

**Trigger.** A replica lacks records that are trimmed and whose keys have expired, so it lags by a day at the defaults. It has copied a page with their floors, but not the last page, when the other two disks are lost.
The archive lacks those records too. The target of a move can be in the same state.

**Symptom.** The stream has the floor's version, 2, although only version 1 survives. It skips versions, and repeats none.
From the code: the replica's own records are trimmed by then, but a recovery can add some from the archive. A forward read then ends at the gap with `OFFSET_TRIMMED`.

**Cause.** A stream has one floor, so the copied one has replaced the survivor's. Without that one, the surviving version can be unknown.

**Rejected by reasoning.** Each of these can repeat a version:

- Discarding such floors. The entries below the survivor's own floor have expired.
- Copying floors after the skip of the trimmed records. A recovery between the two has neither entries nor floors.
- Saving the survivor's floor and restoring it. The copied floor has also hidden the archive's, by whose limit entries then expire.

Staging the floors under a third ID was not built. Every snapshot and move would have to promote them, a move by replicated commands, and drops, erasures and moves between shards would have to cover that ID.

**Fix.** Each floor is stored with a backup, whose hash contains its commit time, so no later floor replaces it. Both have the log's start offset at the renewal. Copies and the archive carry backups like floors, and no read uses them.
A recovery resets the floors whose time and start offset are beyond the surviving log, and discards their backups. After a checkpoint it raises each floor to its highest backup, which can be the archive's.
A reset floor has version 0, from which a repeated recovery sees that the second step is due.

| Tried or considered | Result |
|---|---|
| Only the commit time decides (on paper) | A log that is replaced by the target of its move has later floors of surviving records, and no earlier backups |
| Only the start offset decides (on paper) | A restored log can have floors from after its last segment |
| No checkpoint between the steps | The scan sees only flushed entries, so it restored the discarded backups |
| `FilterPage` unchanged | It took a floor with a digest for a replaced fence, and a restore gave version 0 |

**Cost.** An idle stream has two entries instead of one, in the index and in the bucket. The leader puts the backups into the page of its command, so applying it is an import, as in 2c5a5ba7.
A recovery that resets a floor takes a checkpoint, and one disk lookup for each backup of that log. That time was not measured.

**After a skip.** The floors of a copy that had skipped appends were kept at first, because it could [miss both a floor and the entries that it replaces](copy-misses-floor-and-its-entries.md).
They counted lost records after a second snapshot that followed an unfinished one. The fix of that bug has removed the reason: a copy now skips nothing until it has the entries or the backups of the described state.
So the exception is deleted, at no cost. The commit time before the skip counts as surviving, which keeps the floors of a restored log.

**Limit.** A floor that 2c5a5ba7 has stored has no backup, nor have its successors. A recovery keeps it, because a skipped version is better than a repeated one.

**Tests.** `TestRecoveryFromALaggingCopyDiscardsTheFloorsOfLostRecords`, `TestRecoveryRestoresTheFloorThatACopyHasReplaced`, `TestEachRecoveryRestoresTheFloorsOfTheSurvivingLog`, `TestRecoveryAfterASkipDiscardsTheFloorsOfLostRecords`.
Without the reset the first two scripts fail, and without the second step the second. The random seeds are too short for any floor.
