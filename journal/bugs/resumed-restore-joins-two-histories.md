# A resumed restore joined two histories

**Found by** a model that tested the archive.

**Symptom.** `--before-recovery` after an interrupted plain restore gave a log that no cluster had had.

**Cause.** A repetition was identified without the epochs.

**Fix.** `StartRestore` refuses other epochs than the first run's.

**Tests.** `TestResumedRestoreTakesNewSettingsButNoOtherHistory`, and with processes `TestInterruptedRestoreIsNotContinuedWithAnotherHistory`. A recovery now keeps what the bucket has, so that test delivers the discarded uploads after it.

**Cost.** To select the other history, the operator deletes the unfinished tenant, which gives up its ID.

**Rejected.** Starting again in a new log under the same ID: the target's own archive can already have segments of the first attempt, with higher sequence numbers.
