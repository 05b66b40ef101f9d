# A recovery combined its sources into a log that contradicted itself

**Found by** models that tested the fourth release's streams and fences, on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| A kept append had no index entry, so its stream's version repeated | The archive's horizons had passed it. It was discarded only if the survivor's own settings and clock let its key expire, and the `max_key_age` was lost | The archive alone decides. An append that is older than a complete state of the log which lacks it was never committed, at any age, for segments and for packs |
| A key that was `NOT_STORED` was stored | One uncommitted append made the recovery omit all later fences, and the floors in packs | Mostly the same rule. Beside an append that is still kept, only the fence of its own key is omitted |
| Streams returned to version 0 | A pack's expiry limit was adopted, although the segment with its floors was missing | Packs after a gap in the keys give their records and keys, but no limit |

A state counts as complete only if its part ends the log, has all keys, and is of the current epoch.

**Rejected.** Discarding only below the adopted horizons. It keeps an append whose key the archive has fenced, which contradicts an answer that a client has had.

**Cost.** The log is replaced by the archive's more often, which first downloads the tenant's whole chain. That was already so whenever the successor had appended anything.

**What remains.** A paused leader can propose an append after its successor has fenced that key. It is newer than all that the archive has, so it is kept, as without an archive.

**Tests.** `TestRecoveryDiscardsAnUncommittedAppendThatALostMaxKeyAgeHasPassed`, `TestRecoveryWithAnUncommittedAppendKeepsTheArchivedFenceOfAnotherKey`, `TestRecoveryAdoptsNoExpiryLimitWhoseFloorsAreInAMissingSegment`,
and `TestRepeatedRecoveriesDestroyNothingAndLeaveConsistentLogs`, which compares keys, fences and streams with the model after each recovery.
