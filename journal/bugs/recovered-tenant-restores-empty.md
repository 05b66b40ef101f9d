# A restore gave a recovered tenant an empty log

**Found by** a model that tested the fourth release, on real processes.

**Symptom.** For about 7 s after a recovery had listed a tenant as `recovered-ID`, a restore exited with 0 and none of its 20 archived records.

**Cause.** The tenant's new epoch starts at offset 0, so the catalog discarded its objects before the leader had uploaded the log again.

**Fix.** A restore refuses a tenant with such an epoch while the objects of its other epochs reach further, and no object of the current one ends its log. It needs no new field, so it also covers earlier archives.

**Rejected.** Refusing until the epoch has a segment. A log that was never archived, or is empty, gets none.

**Cost.** One more listing for such a tenant.

**Test.** `TestArchiveShowsThatARecoveredTenantIsNotUploadedYet`.
