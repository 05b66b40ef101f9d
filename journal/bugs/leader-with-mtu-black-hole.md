# A leader whose large packets were dropped kept its groups

**Found by** a model that tested consensus.

**Symptom.** With one node's peer packets above 1,400 bytes dropped, its groups stored nothing.

**Cause.** Heartbeats have their own connection and small packets, so nobody suspected the leader.

**Fix, cost.** As in [the stalled leader with a cut link](stalled-leader-with-cut-link.md). The node may be given leaderships for load again
once its exclusion has ended, which costs another 2 s; the exclusion doubles each time.

**Test.** `TestFollowersReplaceALeaderThatCannotCommit/large_frames_are_lost`.
