# A restarted recovery reports archived records as lost (open)

**Found by** a model that checked client histories: a reported offset was below the tenant's `archived_offset`.

**Symptom.** The survivor crashed after its salvage's checkpoint, and before `FinishRecovery`. It kept all 30 records, but reported a loss from offset 10, and position 30 got `POSITION_DISCARDED`.

**Cause.** The salvage recorded only in memory that the records which it had copied from packs were committed. After a restart, only the offsets from the sources of moves were restored.

**Attempt.** The restarted recovery lists the packs again. If a log has their last append, it counts as committed up to there.

That waits for the bucket a second time. Under load it gave no such report in 6 recoveries, against 62 in 15 without it.
It was not merged, because its one run under load also [lost a log](bug-crashed-recovery-empties-moving-log.md), for a cause that is not traced.

**Expected to fail.** `TestRestartedRecoveryStartsTheEpochAtTheEndOfThePacks`.

**Not reproduced.** By reading, the same crash forgets the committed offset that `TargetCopy` took from the target of an unfinished move.
