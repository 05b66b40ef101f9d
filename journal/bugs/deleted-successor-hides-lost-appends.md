# A recreated replica voted although a recovery had deleted the rest of its quorum

**Found by** a model that reviewed [an earlier fix](lost-drain-recreates-empty-voters.md) on real processes.

**Symptom.** A recovery of the metadata lost the drains of node 6 to node 9 and of node 4 to node 7. Node 5 had failed during the second.
The group elected node 5 without any command. Its log had 100 of 150 records and no new epoch, so a read at the saved position 150 succeeded after new appends.

**Cause.** Nodes 7 and 9 deleted their unlisted replicas, and node 4 created an empty one. The voters of node 5 were on nodes 4, 5 and 9.
`listMissingAnswers` took the last for one that had left, because the group had a newer member. Node 4 thus counted as the only failed voter, and took its floor from node 5.

**Fix.** A rolled-back voter does not start while the newest voters include a replica that the recovered metadata does not list. The group's recovery then reports the loss.

**Cost.** Such a group needs `node recover` even if the remaining voter has every entry.

**Still open.** The successors delete their replicas, so the 50 records stay lost. No fix was attempted. A quarantine takes the node's whole directory, so on two successors it would cost their other groups the quorum.
A kept replica would be of no use, because a recovery plans only from listed members. `TestRecoveryKeepsTheAppendsThatOnlyTheSuccessorsOfLostDrainsHave` is expected to fail.

**Test.** `TestRecreatedReplicaDoesNotVoteBesideADeletedSuccessor`.

**Closed** after c141ecf: a recovery of the metadata group [waits for every node](metadata-recovery-exempts-down-zones.md). `TestMetadataRecoveryKeepsTheSuccessorsOfDrains` replaced the expected failure.
