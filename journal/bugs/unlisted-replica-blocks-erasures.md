# A kept replica of a lost group blocks every erasure

**Found by** a model that tested [the kept replicas of lost groups](lost-group-addition-erases-moved-log.md) on real processes. It is a regression of 1be079d.

**Symptom.** While such a replica has no quorum, no deletion gets an `erase_time`, even that of a tenant which was created after the recovery.
If the group had dropped its last log and one member then restarted, the status had no problem either.

**Cause.** A node confirms an erasure once each of its replicas has committed the deletion's metadata version, which needs a leader.
A replica without logs was deleted only at a restart or a change of the topology, so the first restart left the other member without a quorum.

**Fix.** A node deletes an unlisted replica once it has neither a log nor a leader. Deleting it while it has a leader could keep another member from committing the last drop.

At an erasure, a leaderless one with logs is replaced by a placeholder that has only the applied logs and never starts. The node drops deleted tenants from that alone.
It waits until every node has reported its groups, because the group could otherwise be listed again. A node that has not reported delays the erasure anyway.

**Rejected.** Ignoring the replica is unsound: its unapplied entries, and those that a returning member sends, can have records of any earlier tenant.

**Cost.** Such a replica loses its unapplied entries. Its logs were not served before either.

**Test.** `TestUnlistedReplicaWithoutAQuorumDelaysNoErasure`.
