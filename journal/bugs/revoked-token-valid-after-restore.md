# A revoked token was valid after a restore

**Found by** a model that tested the archive.

**Symptom.** Under the same cluster key, it read and trimmed the restored tenant.

**Cause.** The catalog had no revocations.

**Fix.** It has them, and the command sends them before any tenant.

**Tests.** `TestRestoreKeepsRevocationsAndDeletedNames`, `TestRestoreKeepsRevocationsAndTheOffsetsOfDeletedTenants`.

**Cost.** They count toward the target's limit of 100,000, whatever its key.

## Revocations that the catalog lacks

A model that listed the known limits showed the same for a revocation within the lag. A catalog of an earlier release has none, and none has a recovery's suspension.

**Fix.** If the catalog's hash secret shows the same cluster key, the restore suspends every earlier token but its own, as a recovery does. It does so once for each catalog, and not for the cluster's own archive.

**Tests.** `TestRestoreUnderTheSameKeySuspendsTheEarlierTokens`, `TestRestoreUnderAnotherKeySuspendsNoToken`.

**Cost.** Clients of a cluster that shares the archived one's key get `UNAVAILABLE` until `fairlog token accept-earlier`, also those of its other tenants.

**Rejected.** Confirming a revocation only once the catalog has it: no commit may wait for the bucket. Suspending only for the restored tenants: a revoked admin token could create a new one.

**What went wrong first.** A model that tested this fix found that the command did not mention the suspension, even when it then failed. It now prints it, from `tokens_suspended` in the status.
