# A node that missed the addition of a group needed all its voters

**Found by** a model that tested replication.

**Symptom.** Node 3 was down during `group add`, and returned while node 1 was down. The new group had no leader, although node 3's mark covered the replica.

**Cause.** A replica that knew no election needed every member's mark. The reason is real: to a copy of the disk on another machine the replica was new, so that copy can have used it beside a mere majority.
Simply trusting the mark would reopen that loss.

**Fix.** A boot starts a new replica beside a majority only after one of its earlier replicas, whose voters have then met it. A replica that knows no election starts once all earlier replicas have a majority of witnesses, which would include one of those voters.

**Tests.** `TestNodeThatMissedTheAdditionOfAGroupVotesBesideAMajority`, `TestAddedReplicaStartsBesideAMajorityOnlyAfterTheEarlierReplicas`.

**Cost and limit.** A rebooted node that waits in all its groups also waits in a new one. A node without any earlier replica still needs every other voter.
