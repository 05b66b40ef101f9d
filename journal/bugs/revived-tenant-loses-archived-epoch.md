# A recovery discarded the archived records of a tenant that an earlier one had revived

**Found by** a model that ran random loads, deletions, moves and recoveries on real processes, and compared each recovered log with a restore from before the recovery. 4 of 24 seeds failed.

**Symptom.** A recovery had lost a tenant's deletion, and the tenant lived on. A later survivor had missed a further recovery.
Every other tenant [adopted that epoch](second-recovery-discards-archived-epoch.md) from the archive. This one lost its records, and no restore returned them.

**Cause.** The bucket keeps the object `deleted/TENANT_ID`. `FindCatalogEntries` and `SaveLostTenants` took it for proof that the tenant is gone.

**Fix.** Both ignore the mark of a tenant that the metadata has, as the erasure does.

**Rejected.** Deleting the mark. A delayed request could remove that of a later deletion, and a recovery needs it to explain the erased segments.

**The restore.** `restore --before-recovery` refused such a tenant, because it could not tell which earlier states the erasure had damaged. Ignoring the mark would return a partly erased history as a complete one.
The mark now has the metadata's ID counter, which exceeds every epoch of the deleted tenant. The recovery that revives it skips beyond that, so a state whose epoch is not below the counter is restored.
The counter replaces the tenant's last epoch, which the metadata no longer has when it writes the mark.

**Limit.** A mark of an operator or of 2c5a5ba7 has no counter, so it still refuses every earlier state. So does one whose history had skipped further than the recovery, as after a lost restore.

**Tests.** `TestRecoveryAdoptsTheArchivedEpochOfARevivedTenant`, `TestStateBeforeALaterRecoveryOfARevivedTenantIsComplete`, `TestDeletionMarkCoversTheEpochsOfItsTenantUntilItsRevival`.
