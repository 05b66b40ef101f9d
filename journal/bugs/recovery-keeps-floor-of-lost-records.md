# A recovery keeps the floor of records that it has lost

**Found by** the model that wrote streams, from the code. Another one reproduced it.

**Trigger.** A replica lacks records that are trimmed and whose keys have expired, so it lags by a day at the defaults. It has copied a page with their floors, but not the last page, when the other two disks are lost.
The archive lacks those records too. The target of a move can be in the same state.

**Symptom.** The stream has the floor's version, 2, although only version 1 survives. It skips versions, and repeats none.
From the code: the replica's own records are trimmed by then, but a recovery can add some from the archive. A forward read then ends at the gap with `OFFSET_TRIMMED`.

**Cause.** A stream has one floor, so the copied one has replaced the survivor's. Without that one, the surviving version can be unknown.

**Test.** `TestRecoveryFromALaggingCopyDiscardsTheFloorsOfLostRecords` is expected to fail.

**Rejected by reasoning.** Each of these can repeat a version:

- Discarding such floors. The entries below the survivor's own floor have expired.
- Copying floors after the skip of the trimmed records. A recovery between the two has neither entries nor floors.
- Saving the survivor's floor and restoring it. The copied floor has also hidden the archive's, by whose limit entries then expire.

**Not attempted.** A copy could stage floors under a third ID, and promote them when it is installed, or in a recovery if it has skipped their records. Drops, erasures and moves between shards would have to cover that ID.
