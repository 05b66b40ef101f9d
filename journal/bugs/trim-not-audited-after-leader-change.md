# A trim that a leader change interrupted had no audit entry

**Found by** a model that tested the guards.

**Symptom.** The records were deleted, the call returned 200, and no node logged it.

**Cause.** The forwarded retry found nothing left to trim. Every entry was also written after its change, so a crash lost it.

**Fix.** The leader logs `started` before it proposes a trim that deletes records, and every other change likewise. After an unknown attempt, the response keeps that attempt's previous start offset.

**Tests.** `TestTrimIsAuditedBeforeItIsProposedAndAfterALeaderChange`, `TestChangeIsAuditedBeforeItIsProposed`. `TestAuditLogHasTenantValuesAndCaller` counts the same entries without the `started` ones.

**Cost.** Two entries for each change. A trim takes one more round trip, which keeps repeated trims without an effect out of the log.
