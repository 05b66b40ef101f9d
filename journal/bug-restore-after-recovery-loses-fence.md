# A restore just after a recovery omitted fences that the recovery had kept

**Found by** a model that tested recoveries on real processes.

**Symptom.** A cluster was lost after a recovery, between its next catalog and its next pack. The restored tenant stored a key whose fence had been archived before the recovery.

**Cause.** The epoch's `lost_fence_time` followed the last segment, so every fence in a pack counted as lost until the recovered log had uploaded it again.

**Fix.** It also follows the packs whose upload the survivor has applied, and those whose fences the recovery has imported. The recovered log has those fences itself, so none hides the key of a kept append.
No format or command changes.

**Test.** `TestRestoreAfterARecoveryKeepsTheFencesOfEarlierPacks`.

**Open.** Until that upload, a restore still omits fences that the survivor has in two cases:

- It has missed their pack, and keeps appends that may be uncommitted. The pack can also have fences of those appends' keys.
  `TestRestoreAfterARecoveryWithUncommittedAppendsKeepsTheFenceOfAMissedPack` is expected to fail.
- It restarts between the salvage's checkpoint and the end of the recovery, because the time is only in memory. This was found by reading.

**Rejected on paper.** The log's last commit time: an uncommitted append can be later than the fence of its key.
