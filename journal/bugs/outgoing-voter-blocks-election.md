# A disk loss at the end of a membership change leaves a group without a leader

Found by simulator seed 2591874 at 7288cb8, one of 10,000. **Fixed.** It was not reproduced on real processes.

**Symptom.** Node 1 was drained, and node 5 replaced it in group 3. The leader, node 2, lost its disk. A minute after the faults had ended, the group had no leader, although the disks of nodes 1, 3 and 5 were confirmed. No check found a loss.

**Cause,** inferred from the replicas' reports. Node 1 had applied the exit from the joint configuration and had a last index of 12, so it could not campaign. Node 3 had a last index of 11, but had applied only 9.
It was still in the joint configuration, so it needed the vote of node 1, which refuses a shorter log. Node 5 had only 8 entries.

**Fix.** A replica that is no voter, and refuses a pre-vote for its shorter log, answers with a pre-vote of its own that names its commit index and that entry's term.
A voter in a joint configuration now takes a commit index from a pre-vote, as a learner already did. It then applies the exit, and no longer needs the outgoing half. No message format changes.

**Why it is safe.**

- The sender has applied that index, and the receiver accepts it only if its own entry there has the same term. So it commits only committed entries.
- The index reaches raft as a heartbeat of the receiver's own term. That keeps its vote, and can only end a candidacy. A leader never takes this path.
- The announcer is no pre-candidate, so raft ignores the grants. Announcements cannot circle, because each answers a strictly shorter log.

**Why it ends the outage.** A majority of the new voters has each committed entry. With one of them lost, another still has the announced entry, and applies the exit when its own pre-vote is answered.
Both replicas need this release.

**Test.** `TestGroupElectsALeaderWhenOnlyTheRemovedVoterKnowsOfTheJointExit` builds the state step by step, and fails without the fix. The seed passed with it.

**Review,** by reading only. The argument holds. The removed replica is deleted only after `settleMembers` has committed an entry that carries the exit's commit index, so a remaining voter then knows it.
If that replica and the leader are both down before that, the outgoing half has lost its majority, and the group waits for one of them. An announcement can make a voter with a higher ID yield one pre-vote.
