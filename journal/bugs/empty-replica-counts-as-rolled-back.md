# A current disk with an empty replica counted as an old copy

**Found by** the simulator, in 5 of seeds 2,565,001 to 2,575,000. It is a regression of [an earlier fix](lost-drain-recreates-empty-voters.md).

**Symptom.** After a recovery of the metadata, a node that had been down refused a true `confirm-disk`.

**Cause.** Each empty replica with an ID from before the recovery counted as deleted and created again, even if the node had kept it throughout.

**Fix.** The create record and the checkpoint store whether a replica was created after that recovery. Only those count as rolled back.

A node that was down from a replica's allocation until after the recovery first creates it then, and a group with two such members did not start.
So the checkpoint also has the highest replica ID that the disk has deleted, and no higher one counts as rolled back. A checkpoint of an earlier release gives the ID counter of its metadata instead.

**Tests.** `TestEmptyReplicaFromBeforeARecoveryIsNotRolledBack` and `TestGroupStartsOnNodesThatWereDownAtItsAdditionAndARecovery`.
`TestReplicasThatLostDrainsDeletedAreNoQuorum` has the deletion in the WAL, and in a checkpoint.
