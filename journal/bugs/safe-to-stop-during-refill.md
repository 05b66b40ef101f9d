# `safe-to-stop` approved a stop just before another node's refill had ended

**Found by** a model that replaced disks one after the other, gated on `safe-to-stop` and `/readyz`. 120 of 158 runs lost a quorum. **Fixed.**

**Cause.** A refill ends with a joint configuration whose outgoing half has the node's lost replica. That half needs both other voters.
`safe-to-stop` counted nodes, so the new replica made the lost one look healthy. `/readyz` asked only whether the new replica was a voter.

**Fix.** A node counts toward a group's quorum only if neither the metadata nor the leader's outgoing half names another replica of it.
Both halves must keep a majority in the leader's joint configuration, and in that of each remaining healthy voter that has not applied the exit.
A node is not ready while its own configuration has its lost replica. The status, which listed the group once for each of the two replicas, names it once.

The other causes needed no change. An uncleared replica and a learner report those roles, and the leader reports a follower that awaits a snapshot as lagging.
A ready node's peer can still be in the joint configuration. It [learns the exit](outgoing-voter-blocks-election.md) from a pre-vote.

**Tests.** `TestStopIsUnsafeUntilAnotherNodesRefillHasEnded`, `TestGroupSurvivesTheNextStopOnceARefilledNodeIsReady`, `TestStatusNamesARefillingNodeAndItsGroupOnce`.

**Review.** Disks were replaced in turn on processes under light load: 58 times gated only by `safe-to-stop`, 34 only by `/readyz`, 52 beside a node of c141ecf, and 15 on six nodes from the start of a drain.
No quorum was lost, and all 41,960 acknowledged appends were read back. Not tried: long refills, and asking the node of c141ecf.

**Second review,** by reading and on constructed reports. de42b695 judged only the first follower with an unapplied exit, whichever it was.
It approved a stop if a second follower was still in another joint configuration with a lost replica. And it refused to stop or drain a node that was itself the only one behind, as with a stalled disk.
`TestUnappliedExitCountsOnlyAtTheRemainingHealthyVoters` has both. Neither was tried on processes.
