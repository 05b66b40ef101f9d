# A recovery destroyed the backup of a tenant that it had lost

**Found by** a model that tested the archive.

**Symptom.** If the survivor had missed a tenant's creation, its packs were deleted and no catalog listed it.

**Cause.** An unknown tenant with an ID below the counter passed for a deleted one, and the first new catalog replaced all others.

**Fix.** A part in a pack is deleted only after `deleted/ID`, which is now stored as soon as the catalog lacks the tenant. Before a leader deletes another term's catalog, it copies the unknown, unmarked tenants to `lost/`. `--before-recovery` restores them.

**Tests.** `TestRecoveryKeepsTheArchiveOfALostTenant`, `TestBeforeRecoveryFindsALostTenantAndAnEarlierRecovery`.

**Cost.** The objects of a lost tenant stay until the operator stores its deletion marker.
