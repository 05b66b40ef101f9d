# A recovery discarded the archived records of a tenant that an earlier one had revived

**Found by** a model that ran random loads, deletions, moves and recoveries on real processes, and compared each recovered log with a restore from before the recovery. 4 of 24 seeds failed.

**Symptom.** A recovery had lost a tenant's deletion, and the tenant lived on. A later survivor had missed a further recovery.
Every other tenant [adopted that epoch](second-recovery-discards-archived-epoch.md) from the archive. This one lost its records, and no restore returned them.

**Cause.** The bucket keeps the object `deleted/TENANT_ID`. `FindCatalogEntries` and `SaveLostTenants` took it for proof that the tenant is gone.

**Fix.** Both ignore the mark of a tenant that the metadata has, as the erasure does.

**Rejected.** Deleting the mark. A delayed request could remove that of a later deletion, and a recovery needs it to explain the erased segments.

**Left.** `restore --before-recovery` refuses such a tenant, because it cannot tell which earlier states the erasure has damaged.
No fix has been built. Ignoring the mark would return a partly erased history as a complete one. An exact fix records the erased tenant's last epoch in the mark, and permits only later states.
`TestStateBeforeALaterRecoveryOfARevivedTenantIsComplete` is expected to fail for that.

**Test.** `TestRecoveryAdoptsTheArchivedEpochOfARevivedTenant`.
