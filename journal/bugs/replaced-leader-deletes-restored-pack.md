# A replaced leader deleted the only pack of a restored tenant

**Found by** a model that tested the archive.

**Symptom.** A partitioned leader finished a slow listing, and deleted a new tenant's pack. The lag stayed 0.

**Cause.** A restore gives out IDs below the counter, so stale metadata took that tenant for a deleted one.

**Fix.** The same as for [a lost tenant](recovery-destroys-backup-of-lost-tenant.md): only a deletion marker permits it.

**Tests.** `TestRecoveryKeepsTheArchiveOfALostTenant`.

**Cost.** None.
