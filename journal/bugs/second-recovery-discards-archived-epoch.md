# A recovery discarded the archive of every log epoch that its metadata lacked

**Found by** a model that tested the fourth release, on real processes.

**Symptom.** The survivor had missed an earlier recovery, or the end of a restore. Its recovery kept 5 of 15 archived records, and no restore returned the others.
If the lost epoch had the higher ID, its packs also kept every later erasure pending.

**Cause.** The objects of an epoch that the tenant does not list count as discarded, and the new leader deleted the only catalog that listed it.
The pack collector took a higher epoch for a sign of stale metadata, and waited for a segment that never came.

**Fix.**

- Before its salvage, a group reads the catalogs, and commits `AdoptEpochs` for each tenant whose entry continues its epochs. The ID counter skips past them.
- The survivor's records from the end of its own epoch on count as uncommitted, so the archive confirms or replaces them.
- Until then, new catalogs repeat those epochs. An entry with an unknown epoch is also kept in `lost/`, for `--before-recovery`.
- A pack with an unknown epoch is copied without its deleted tenants, like one from before a recovery.

**Rejected.** Refusing the recovery and advising a restore. It needs the bucket before the metadata group is rebuilt, an override, and a second cluster, and it loses what only the survivor has of other tenants.

**Cost.** A new command, so such a recovery waits for format version 5. Each catalog that is written while a tenant awaits its verification first reads the earlier ones.

**Tests.** `TestRecoveryAdoptsTheArchivedEpochOfALostRecovery`, `TestRecoveryAdoptsTheArchivedEndOfARestore`, `TestCatalogListsLostEpochsBeforeTheirAdoption`, `TestErasureEndsBesideThePackOfALostEpoch`.
