# A disk loss at the end of a membership change leaves a group without a leader

Found by simulator seed 2591874 at 7288cb8, one of 10,000. **Open.** It was not reproduced on real processes.

**Symptom.** Node 1 was drained, and node 5 replaced it in group 3. The leader, node 2, lost its disk. A minute after the faults had ended, the group had no leader, although the disks of nodes 1, 3 and 5 were confirmed. No check found a loss.

**Cause,** inferred from the replicas' reports. Node 1 had applied the exit from the joint configuration and had a last index of 12, so it could not campaign. Node 3 had a last index of 11, but had applied only 9.
It was still in the joint configuration, so it needed the vote of node 1, which refuses a shorter log. Node 5 had only 8 entries.

**Not attempted.** A vote's rejection could carry the voter's commit index and its term, so that the candidate applies the exit if it has that entry. That changes elections, and there was no time left for a review.
Whether `node recover` ends the outage was not checked.

**Test.** `TestGroupElectsALeaderAfterADiskLossAtTheEndOfAJointConfiguration` is an allowed failure. It runs that seed, so a change of the schedule can hide the bug.
