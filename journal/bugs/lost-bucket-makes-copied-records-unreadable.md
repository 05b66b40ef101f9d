# A missing head made a tenant's whole archive unreadable, and ended its uploads

**Found by** a model that tested real processes. Another found the case of a recovery in the simulator. **Fixed.**

**Symptom.** After `archive finish-move --old-bucket-lost` with an outdated copy, offset 0 got `THROTTLED` although its segment was intact, and nothing was uploaded again. A recovery from a survivor whose head was missing ended the uploads too.

**Cause.** Every search and every upload started at the manifest of the chain's head.

**Fix.** A search continues by a listing below a missing segment, and the next segment continues the chain there. A read in the gap gets `FAILED_PRECONDITION` with its offsets. See [the design](../archive-gaps.md).

**Cost.** Until the gap is closed or trimmed, restores of that tenant fail, and after a move its age counts as lag.

**Tests.** `TestArchiveContinuesInAnOutdatedCopyOfALostBucket` and `TestRecoveryFromASurvivorWhoseHeadIsMissingContinuesTheArchive`.
