# A group that is added just after two restores needed a recovery

**Found by** the simulator, seed 2470309 at f9a71c0 with a new fault, in a run of 3,000 seeds by a model that reviewed the tests.

**Symptom.** Two nodes were restored 2 s apart, the second after the first was ready. A group was added on both as soon as the metadata group had a leader again.
Each called its replica of the new, empty group an old copy, so the group never started. The status named the command that recovers it. Nothing was lost.

**Cause.** A restored node trusts the replicas that are allocated after its first metadata sync. A refutation from a witness that answers late ends that trust until the next sync.

Seed 2480006 has the same result without a late witness: the metadata group had no leader from the restores until it committed the addition, so neither node could know that its lost state lacked the replica.

**Fixed in part.** A late refutation keeps the trust if another witness had named the same boot, at that position or a later one, before the sync began.
The lost boot had then reached that position before the new replica existed, and a vote in the new group would have taken a later one to the witness.

**Seed 2480006 is fixed** without a change of the restart rule. Before the metadata leader proposes new groups, it asks every registered node to answer once its sync has succeeded.
It waits at most 2 s, or 1 s for a silent node, and then adds the groups in any case.

**That left** nodes that are down or cut off at the addition and are restored, whose lost state can have had the replica for all that they know;
and a late witness with a later position or another boot, whose refutation arrives between that answer and the start of the replica. Two members of the group must each meet one of these,
or one must while a second is restored after the addition. In seed 8502075 at d97c4248, a node that had been restored 3 s earlier was down at the addition, and the group's first leader was restored before it returned.
These options were rejected on paper.

| Option | Why |
|---|---|
| Always keep the trust | The late witness can describe a copy of the disk that ran during this boot, and that copy can have had the new replica |
| Keep the trust for the replicas that the late witness's metadata lacks | It shows only that this witness got no vote. A copy of the disk that still runs can have committed with another member, which is unreachable |
| Refuse the addition while nodes of two zones are silent | The leader hears little of the nodes outside its groups, and an outage without any restore would block the command |
| Trust a group whose third replica is empty | The two restored replicas are a quorum. They can have acknowledged appends without it, and their own testimony about each other is rolled back |
| Start a group that has no tenants | It loses no append, but the two can have changed the group's voters. It also stops helping once a tenant is placed in the group |

**Fix.** From format version 5, an added group lists a first boot for each initial replica. The replica does not start until its node has proposed its boot and the metadata has one.
The first proposal wins, and that boot knows that no lost state or copy of its disk has started the replica. Every other boot follows the restart rule.

This had been rejected for two reasons. Only the initial replicas of added groups wait, so no refill does. And no record can be missing: earlier releases have left the cluster at that version, and a recovery of the metadata deletes all records, which returns their replicas to the restart rule.

**Cost.** One metadata command for each node in a `group add`. A member that has not yet started its replica cannot start it while the metadata group has no quorum. Below format version 5 the bug remains.

**Tests.** `TestGroupAddedBeforeTwoRestoredNodesHaveSyncedStarts`, whose longer delay fails without the fix; `TestRestoredMemberOfAnAddedGroupWaitsForTheOnlyCompleteReplica`; `clearance_first_boot_test.go`; `TestLateRefutationDoubtsNewReplicasUnlessItIsKnownFromBeforeTheSync`.
