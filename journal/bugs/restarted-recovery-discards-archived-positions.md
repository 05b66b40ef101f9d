# A restarted recovery reported archived records as lost

**Found by** a model that checked client histories: a reported offset was below the tenant's `archived_offset`.

**Symptom.** The survivor crashed after its salvage's checkpoint, and before `FinishRecovery`. It kept all 30 records, but reported a loss from offset 10, and position 30 got `POSITION_DISCARDED`.
The same happened to records from the target of an unfinished move, and the epoch's `lost_fence_time` was too early.

**Cause.** A recovery recorded only in memory which of its copied records were committed, and which archived fences it had kept. After a restart, it asked again only for the sources of moves.

**Fix.** Each checkpoint stores those offsets and times, and the recovery's step, together with the logs (`recovery.Progress`). A restart continues at that step.
It thus also no longer decides a second time, from logs that it has changed, whether to apply the Raft log.

**Failed attempt.** The first fix listed the packs again after a restart. It waited for the bucket a second time, and covered neither targets nor fences.

**Cost.** One byte for each replica in a checkpoint, and about 25 for each log during its recovery. Earlier releases ignore them.

**Tests.** `TestRestartedRecoveryStartsTheEpochAtTheEndOfThePacks`, `TestRestartedRecoveryStartsTheEpochAtTheEndOfTheMoveTarget` and `TestCrashesDoNotChangeTheResultOfARecovery`.
