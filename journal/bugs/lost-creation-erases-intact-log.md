# A recovery that lost a tenant's creation erased its intact log

**Found by** the model that fixed [the renumbered tenant](recovery-renumbers-recent-tenant.md), with a script of a model that tested recoveries.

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

**With an archive, or from a replica without the log,** the loss was still unreported. The salvage needs a tenant's epochs to read its archive, and now takes them from the newest catalog that lists the tenant, in `catalogs/` or `lost/`.
Such an entry also names the group and the log, so a survivor without the log builds it from the archive. Three more changes were needed:

- The leader registered the tenant after `node recover` could have returned. `FinishRecovery` now does, so the report lists it.
- The survivor or the catalog can have missed a move. Registering that log made the intact target's group drop its own, if its nodes started later. A salvaged log now serves only after the search of all groups.
- A target that is built from the archive can be shorter than its sealed source, which the search then keeps.

The report also names the newest tenant that is known to precede every lost one.

**Cost.** After a recovery of the metadata, every recovery of a data group reads the catalogs, and waits for the bucket even if the group has no tenant.
Until its first new segment, a restore gives `recovered-ID` an empty log. The original name has the records, with `--before-recovery`.

**Tests.** `TestRecoveryOfItsGroupKeepsAndReportsALostTenantWithAnArchive`, `TestLostTenantReturnsAfterRandomOperations`, `TestSalvagedLogOfALostTenantDoesNotReplaceTheIntactTargetOfItsMove`,
`TestSearchKeepsASealedLogThatIsLongerThanItsRecoveredTarget`, and on real processes `TestRecoverServesAndReportsATenantThatOnlyTheArchiveHas`.
The tenant of `TestRecoveryKeepsTheArchiveOfALostTenant` now returns, so the test has a second case in which it stays unlisted.

**Limits.** A tenant that is in no replica and no catalog cannot be named. One that is in a catalog stays only in the bucket if its group's addition is lost too.
