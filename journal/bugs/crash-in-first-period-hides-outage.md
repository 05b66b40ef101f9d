# A leader's crash in its node's first 10 s was no outage

**Found by** the model that made [lost files no outage](replaced-disks-turn-history-into-outage.md), as a cost of that change. No release has it.

**Symptom.** A node returns after 20 s or more, leads, and crashes before its first period of usage ends. The outage in that period counted as 0, and the row as `met`.

**Cause.** Other nodes had seen it lead, and it had stored no period, as after a loss of its files.

**Fix.** Each shard stores an empty period as soon as it first sees a leader.

**Not changed.** That period takes up to 3 s to reach the disk of its copy. If the node crashes before then, the outage in that period is still missing, although the row is `incomplete`. One real run with a crash 1 s after the start showed that.

**Tests.** `TestCrashOfALeaderInItsNodesFirstPeriodIsAnOutage`. `TestCrashOfALeaderBeforeItsFirstFileIsAnOutage` is expected to fail.
