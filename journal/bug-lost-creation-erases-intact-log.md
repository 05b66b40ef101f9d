# A recovery that lost a tenant's creation erased its intact log

**Found by** the model that fixed [the renumbered tenant](bug-recovery-renumbers-recent-tenant.md), with a script of a model that tested recoveries.

**Symptom.** Nodes 3 and 6 missed the creation of a tenant on nodes 4 to 6. `node recover 3` ran before nodes 4 and 5 started. The tenant was gone, although no disk with its records was lost.

**Cause.** `dropUnlistedLogs` took an unknown tenant with an ID below the counter for a deleted one.

**Fix.** The metadata records the counter from which each lost history has continued. A leader keeps the complete logs of unknown tenants in that range, and registers them as `recovered-ID`.
The verification then finds the target of any lost move. A deletion erases such a tenant like any other.

**Rejected.** Only keeping the log, which nobody could then read or delete. The original name is in no log, and can be in use again.

**Cost.** The tenant has another name and the default settings. One whose deletion is lost too returns, unless its log was dropped.

**Test.** `TestIntactLogOfALostTenantIsServedUntilItsDeletion`.

**Still open.** A restored tenant is not registered, because its epochs are lost. Neither is any tenant if the recovered metadata has never had one: the first skip of the counter is
wholly random, so the IDs do not show whether they follow a lost recovery. `TestIntactLogOfALostFirstTenantIsServed` is expected to fail.
