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

**Marks that cover the revival.** A mark of an operator or of 2c5a5ba7 has no counter, and one that follows a lost restore can have a higher one than the recovery. Both refused every later state too.
Once a marked tenant exists with an epoch from after the last recovery of the metadata, the metadata leader now stores that epoch as the counter, unless the mark excludes it already.
It confirms its leadership between the read and the write, so that the mark is not that of a later deletion. Any later deletion, by any release, overwrites the counter.

**Rejected.** A separate object for the revival. It would stay valid after a second deletion whose mark has no counter.

**Cost.** One listing of `deleted/` in each term of a metadata group that has been recovered.
If the bucket completes that write after a later deletion's, and a recovery undoes that one too, the counter is too low. A delayed mark of the first deletion already had that effect.

**No fix for the rest.** The leader cannot narrow the mark for an epoch that ended under 2c5a5ba7, or before it could write. The bucket then has a mark without a counter, and a state between two recoveries.
It has the same if the deletion came after that state, and the erasure has removed the state's newest objects. A restore must refuse that one.

**Tests.** `TestRecoveryAdoptsTheArchivedEpochOfARevivedTenant`, `TestStateBeforeALaterRecoveryOfARevivedTenantIsComplete`, `TestDeletionMarkCoversTheEpochsOfItsTenantUntilItsRevival`, `TestRevivalNarrowsAMarkThatCoversItsEpoch`.
