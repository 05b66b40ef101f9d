# Nodes voted as replicas that lost drains had deleted

**Found by** a model that tested recoveries on real processes.

**Symptom.** Node 3 missed the drains of nodes 4 and 5, and recovered the metadata while they were down. After their start and `confirm-disk`, a log had 0 of 150 records.
No loss was reported, and a read at the saved position 150 succeeded after new appends.

**Cause.** The recovered metadata listed the deleted replicas, so `reconcileReplicas` created them again as initial voters. Two empty ones were a quorum.

**Fix.** On a node that was down during a recovery of the metadata, an empty replica whose ID precedes that recovery counts as rolled back. No confirmation starts it,
and two of them need a recovery of their group, which reports the loss. One also starts once every other member has answered and the newest configuration has no vote for it.
Without that rule, a lost successor would keep it from refilling beside a quorum.

**Rejected.** A list of deleted replicas in the checkpoint would lack the deletions of earlier releases. A quarantine would cost the node's other replicas.

**Cost.** Such a replica that the node first creates after the recovery [counts as rolled back too](empty-replica-counts-as-rolled-back.md). The status calls its disk an old copy.

**Not covered.** A replica of a registered group whose ID follows a lost restore does not count as preceding the recovery.

**Tests.** `TestReplicasThatLostDrainsDeletedAreNoQuorum` and `TestReplicaThatALostDrainDeletedRefillsBesideAQuorum`.
