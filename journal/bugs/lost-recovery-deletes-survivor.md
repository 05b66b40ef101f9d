# A recovery of the metadata made the survivor of an earlier recovery delete its replicas

**Found by** a model that tested recoveries on real processes.

**Symptom.** Node 3 missed the recovery of groups 2 and 4 on node 4. After `node recover 3`, node 4 started and erased both replicas.

**Cause.** The recovered metadata listed the earlier replica IDs, so `reconcileReplicas` took the new ones for replicas that had left their groups.

**Fix.** A node quarantines its directory if the lost history has allocated a replica that has logs, and none of its voters is a listed member. Only the operator deletes those files.

**Cost.** The records are kept, but not served: the group needs another recovery, which continues with the archive and reports the loss. The node's other replicas are refilled.

**Not attempted.** Listing the replica again would also need the lost epochs and disk registrations.

**Tests.** `TestSurvivorOfALostRecoveryQuarantinesItsReplicas`. `TestSurvivorOfALostRecoveryServesItsAppends` is expected to fail.

**Closed** after c141ecf: a recovery of the metadata group [waits for every node](metadata-recovery-exempts-down-zones.md). `TestMetadataRecoveryKeepsTheRecoveryOfADataGroup` replaced the expected failure.
