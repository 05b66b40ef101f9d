# A recovery of the metadata that loses a `group add` erases the logs in the new groups

**Found by** a model that tested [the fix of a lost move](lost-move-erases-intact-log.md) on real processes.

**Symptom.** Node 3 missed a `group add` and a move from group 2 to the new group 6, both on nodes 4 to 6. Disks 1 and 2 were lost, and
`node recover 3` ran before nodes 4 to 6 started. The log then had 0 of 110 records, although no disk with its records was lost. The loss was reported.

**Cause.** `reconcileReplicas` deletes a replica whose group the metadata does not have, without a quarantine. `startLogSearch` asks only the groups
that the metadata has, so it finds no target and begins an epoch at offset 0.

**Fix.** If two or more nodes are down and not given up, the recovery marks them. Such a node keeps its replicas of unlisted groups, and reports their voters.
Once every possible quorum has a node that has reported, or no disk left, the metadata lists those groups again and restarts every search. Until then no search ends, and `group add` is refused.

**Failed attempts.** Waiting for every marked node let one dead node block a tenant, which `TestReplicaThatMissedADropServesNoDiscardedRecords` showed.
Group IDs are dense, so a lower ID that no node reports needs a group too. As a new group, it repeated the terms of its lost namesake, which the simulator
detected as two leaders in one term. It is now rebuilt like any group without a replica.

**Cost.** A tenant whose listed log has ended also waits for those nodes.

**Tests.** `TestTenantContinuesInAnIntactGroupWhoseAdditionIsLost` and `TestLogSearchWaitsForTheGroupsOfEveryDownNode`.

**After a lost restore** the voters' IDs exceed the counter, so one could pass for a replica on a later disk, which would then vote without its log. The report now raises the counter,
and is refused only if such a disk is already registered. `TestGroupAfterALostIDSkipHasNoVoterOnALaterDisk` covers both orders.

**Still open.** A group is not registered in that case, or if a voter is on a node whose addition is lost too, or got its ID after a lost recovery. No fix was attempted, because the metadata would need the lost nodes and disks.
The case `node add` of `TestTenantContinuesInAGroupThatWasAddedAfterALostCommand` is expected to fail.
Its replicas are kept and reported as `replica_unlisted`, and no recovery copies from them. Without a quorum they blocked [every erasure](unlisted-replica-blocks-erasures.md) at first.
`TestReplicaOfALostGroupIsKeptAndReportedUntilItsDeletion` covers a group with a quorum.

**Closed** after c141ecf: a recovery of the metadata group [waits for every node](metadata-recovery-exempts-down-zones.md). `TestMetadataRecoveryKeepsAMoveToAnAddedGroup` replaced the expected failure.
