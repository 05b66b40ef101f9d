# A rollback of the bucket during a catalog's upload kept an erased tenant

**Found by** a model, when a change of timing failed `TestTenantThatARollbackOfTheBucketBringsBackIsErasedAgain`. It was shown only in the simulator.

**Symptom.** An outdated copy replaced the bucket. An erased tenant's segments stayed in it for the rest of the metadata leader's term.

**Cause.** The leader noticed a rollback only by the loss of its catalog. A catalog that it uploaded just after the rollback was there, beside the copy's.

**Fix.** Any other catalog than its last one makes the leader write a new one, and repeat the erasures.

**Cost.** After a failed or late upload of a catalog, one more catalog and one listing of the deleted tenants.

**Test.** `TestRollbackOfTheBucketBeneathANewCatalogRepeatsTheErasures`.
