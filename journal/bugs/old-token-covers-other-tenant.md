# A token of an earlier cluster covered another tenant

**Found by** a model that tested the guards.

**Symptom.** In a cluster that was founded again with the same key, a tenant's token read and trimmed a new tenant.

**Cause.** A token names a tenant ID, and each founding allocated the same IDs.

**Fix.** See [the skip of IDs](position-other-cluster.md).

**Tests.** `TestClustersOfOneSpecAllocateDifferentTenantIDs`.

**Cost.** None.
