# A recovery revived a tenant with an erased chain

**Found by** a model that tested the archive.

**Symptom.** Its uploads failed permanently, and a restore was empty.

**Cause.** The recovery trusted the segments that the survivor's state named.

**Fix.** It inspects them. After an erasure the evicted appends count as trimmed, and the log starts a new chain. After an expiry or a redaction it adopts the later segments and their trim. Until the new chain exists, a restore refuses the tenant.

**Tests.** `TestRecoveryReplacesTheErasedChainOfARevivedTenant`, `TestRecoveryAdoptsATrimWhoseAppendsHaveBeenRedacted`.

**Cost.** A recovery needs the bucket whenever a log has segments, and a few requests for each.
