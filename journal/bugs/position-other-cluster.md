# A position was valid in an unrelated cluster

**Found by** a model that tested the clients.

**Symptom.** A saved position skipped, and a trim at it deleted, records of another cluster's tenant of the same name.

**Cause.** Every founding starts the ID counter at 1.

**Fix.** The server puts a random number into each metadata command. The first `CreateTenants` or `StartRestore`, and each restore that raises the counter, skips 2^24 to 2^36 IDs. The skipped ranges are recorded, so restored tenants can keep IDs in them. A recovery skips what a lost first skip can have used.

**Tests.** `TestClustersOfOneSpecAllocateDifferentTenantIDs`, `TestFormatVersion2SkipsNoIDs`, `TestRecoverySkipsTheIDsOfALostFirstTenant`.

**Cost.** IDs have up to 11 digits, and up to 5 bytes more in each request and append command. Tenants from before format version 3 keep their IDs.

**Rejected.** A random start at the founding: every founder must compute the same first state.

**Expected to fail.** `TestClustersOfFormatVersion2AllocateDifferentTenantIDs`.
