# An old disk voted beside the first release, or with a restored mark

**Found by** a model that reviewed the [restart rule](../rollback-limits.md), which had made these preconditions.

| Symptom and cause | Fix | Test | Cost |
|---|---|---|---|
| Beside one member of the first release, a majority cleared a disk, although the silent member was its only witness | Every member must have returned its mark | `TestMemberOfFormatVersion1DoesNotExcuseASilentMember` | An upgrade from that release beside a dead node needs `confirm-disk` |
| A runtime directory on a disk was restored together with the data directory, after a mere warning | On Linux such a mark proves no continuity. It can still prove a rollback | `TestMarkOnADiskProvesNoContinuity` | Every restart then counts as a reboot |

**Restored memory has no fix.** A machine snapshot with memory resumes the same process, so no start occurs. Take B paused beside C with A down, and B restored after it has committed with A while C was cut off.
B and C have the same memory, disks and messages in both runs. They must serve in the first, so they serve in the second. The help of `--runtime-dir` states the risk.

**Expected to fail.** `TestMachineSnapshotWithMemoryLosesNoAppend`.
