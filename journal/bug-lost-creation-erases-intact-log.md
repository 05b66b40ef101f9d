# A recovery that lost a tenant's creation erased its intact log

**Found by** the model that fixed [the renumbered tenant](bug-recovery-renumbers-recent-tenant.md), with a script of a model that tested recoveries.

**Symptom.** Nodes 3 and 6 missed the creation of a tenant on nodes 4 to 6. `node recover 3` ran before nodes 4 and 5 started. The tenant was gone, although no disk with its records was lost.

**Cause.** `dropUnlistedLogs` took an unknown tenant with an ID below the counter for a deleted one.

**Fix.** The metadata records the counter from which each lost history has continued. A leader keeps the complete logs of unknown tenants in that range, and registers them as `recovered-ID`.
The verification then finds the target of any lost move. A deletion erases such a tenant like any other.

**Rejected.** Only keeping the log, which nobody could then read or delete. The original name is in no log, and can be in use again.

**Cost.** The tenant has another name and the default settings. One whose deletion is lost too returns, unless its log was dropped.

**Test.** `TestIntactLogOfALostTenantIsServedUntilItsDeletion`.

**Tenants with lost epochs.** A restored tenant has lost its epochs, and the IDs of a cluster's first tenants do not show whether they follow a lost recovery.
So every complete log of an unknown, undeleted tenant is registered, and one whose epoch is unknown gets a new one at offset 0. No earlier position is then valid, and the report lists it.
A restored tenant gets its key hasher from its log, and no later restore keeps its ID.
The tests are `TestIntactLogOfALostFirstTenantIsServed` and `TestLostRestoredTenantKeepsItsKeyHasherAndRetiresItsID`.

**Failed attempt.** The epoch alone discarded packs that the log counted as uploaded. On real processes, a restore then failed with a gap from offset 0 to 15.
Such an epoch now has `needs_segment`, and the restore had 25 of 25 records, their keys and a fence.

**A recovery of the tenant's own group** dropped its log, and nothing reported that. Without an archive, a survivor that was down during the recovery of the metadata now salvages the log.
A log whose group has only replicas from after that recovery is registered with an epoch at offset 0. The test is `TestLostTenantOfARecoveredGroupIsRegistered`.

**Still open.** The loss is unreported with an archive, or if the survivor lacks the log. The salvage needs the tenant's epochs to read its archive, so the new epoch
would discard the archived records that the survivor lacks. Unregistered, they stay in the bucket. `TestLostTenantOfARecoveredGroupIsRegisteredWithAnArchive` is expected to fail.
