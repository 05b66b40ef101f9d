# A restore just after a recovery omitted fences that the recovery had kept

**Found by** a model that tested recoveries on real processes.

**Symptom.** A cluster was lost after a recovery, between its next catalog and its next pack. The restored tenant stored a key whose fence had been archived before the recovery.

**Cause.** The epoch's `lost_fence_time` followed the last segment, so every fence in a pack counted as lost until the recovered log had uploaded it again.

**Fix.** It also follows the packs whose upload the survivor has applied, and those whose fences the recovery has imported. The recovered log has those fences itself, so none hides the key of a kept append.
No format or command changes.

**Test.** `TestRestoreAfterARecoveryKeepsTheFencesOfEarlierPacks`.

**Rejected on paper.** The log's last commit time: an uncommitted append can be later than the fence of its key.

## The time was still too low

It was if the survivor had missed the pack and kept uncommitted appends, restarted after the salvage's checkpoint, or took the fences from a segment that it had missed.
The third case came from a fuzzer's run on real processes, in which 31 of 150 restored tenants lacked a fence of the recovered cluster. In a repetition 8 did, all before their first upload.
In 2 of them the fence had been archived. The other 6 lacked only the survivor's uncommitted fences, which no client had been told of.

**Fix.** A fence can hide only an append that its epoch has not committed. So a restore applies `lost_fence_time` only if its log goes beyond that epoch's end.
It then has an upload of the recovered log, whose fences precede its appends. With the same seed, no tenant lacks an archived fence. Only the restore changes.

**Test.** `TestRestoreKeepsAnArchivedFenceThroughoutARecovery`.

## Appends without their keys

On a full disk, or after a minute without a checkpoint, an upload has appends without the keys. A restore then omitted those fences until the keys followed.

**Fix.** Until a later epoch has uploaded all of its keys, a restore also reads the earlier epochs' fences, including those in segments that the recovered chain omits.
It drops only a fence whose hash an older append of a later epoch has (`IncludeEarlierFences`). No format or command changes.

**Cost.** Such a restore lists the tenant's segments, and downloads the appends after the recovery twice. It can have a fence that the recovery had lost.

**Tests.** `TestRestoreKeepsAnArchivedFenceAfterARecoveryOnAFullDisk`, and `TestRestoreAfterARecoveryOnAFullDiskKeepsTheKeyOfAFencedAppend` for the dropped fence.

**Rejected on paper.** The upload waits for its keys: their checkpoint can need the space that only this upload frees.
