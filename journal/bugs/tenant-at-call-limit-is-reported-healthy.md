# A tenant at its limit of calls was reported as healthy

**Found by** a model that tested the usage history.

**Symptom.** With 1,500 tails of one tenant, its appends got `THROTTLED`, but the status had no problem and its usage no refusal.

**Cause.** `client_limit` needed a pool to be 80% full, and one tenant gets a quarter. The refusal precedes the leader, which counts the usage.

**Fix.** A pool keeps its last refusal, and the node reports `client_limit` with that tenant's name for 20 s. A refused call of an append method counts as one `THROTTLED` attempt.

**Not changed.** The SDKs retry a throttled tail without a limit. With several refused tenants, each report names only the last.

**Test.** `TestTenantAtItsPartOfTheCallsIsReported`.
