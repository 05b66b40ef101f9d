# A recovery waited for the copy of an unwritten tenant that was restored later

**Found by** a model that tested [the fix for new tenants](recovery-waits-for-later-tenant.md) on real processes.

**Symptom.** After a finished change of `--archive-url`, a tenant without records was restored. The later recovery of its group waited for a copy from the deleted bucket, so the group's other tenants were unavailable.
The status names the object that ends the wait, and no record was lost. With one record, or a restore before the change, the recovery did not wait.

**Cause.** A restored tenant keeps its archived ID, which can be below the location's `next_id`, so it counts as older than the bucket. Its group had listed its unwritten tenants by then, and it has no segment.

**Fix and cost.** Those of [the moved tenant](recovery-waits-for-moved-tenant.md).

**Test.** `TestRecoveryDoesNotWaitForAnUnwrittenTenantThatWasRestoredAfterAChangeOfTheURL`.
