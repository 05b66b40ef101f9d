# A recovery during a refill made a tenant unrestorable

**Found by** a model that tested the archive.

**Symptom.** Each restore failed with `the request does not match`.

**Cause.** A copy that skipped trimmed appends recorded their end offset without its byte position. The recovered log continued at byte 0.

**Fix.** `logstore.Store.SkipTo` records the whole boundary.

**Archives that have such a log.** Its byte positions are consistent from the recovery's offset on, and all earlier appends are trimmed. The restore sends those for their keys, so the positions decrease once.
For a tenant that has had a recovery, the leader now accepts a lower position, gives each append the next one, and looks up that of the log's start. No client sees byte positions.

Letting the trim command lower the position was rejected: the offset index has never held a log whose positions decrease, and replicas that catch up would have to handle it too.

The simulator of 77f9a9b wrote four such buckets: with packs, with segments, with a trim beyond the archive, and with a later trim. `fairlog restore` of the first failed before the change, and all four were restored to their end offsets after it.

**Cost.** One lookup in the offset index for each restored tenant that has had a recovery and a trim.

**Tests.** `TestSkipKeepsItsBoundaryAcrossARestart`, `TestRestoreLogAcceptsARecoveredLogThatContinuesAtByte0`.
