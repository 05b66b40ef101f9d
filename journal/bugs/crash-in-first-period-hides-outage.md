# A leader's crash in its node's first 10 s was no outage

**Found by** the model that made [lost files no outage](replaced-disks-turn-history-into-outage.md), as a cost of that change. No release has it.

**Symptom.** A node returns after 20 s or more, leads, and crashes before its first period of usage ends. The outage in that period counted as 0, and the row as `met`.

**Cause.** Other nodes had seen it lead, and it had stored no period, as after a loss of its files.

**Fix.** Each shard stores an empty period as soon as it first sees a leader.

**Second fix.** That period takes up to 3 s to reach a disk, and one real run with a crash 1 s after the start still lacked the outage. A node with lost files also hid the outages of groups that it did not lead.
Both had one cause: replicas recorded only the node and the period. They now record the group, the term and the milliseconds. A gap is excused only while its own group was seen to follow a leader without records.

- A remainder of up to 1 s next to such a time is excused too, because its bounds are from two clocks.
- A term that is seen before and after its observer was down has lasted in between. A first version assumed that always, which hid a pause of all nodes. It now holds only if the leader lacks a record at either end.

**Cost.** About 30 bytes for each replica in a node's file of each minute. If the last observer of a lost leader is cut off until that term ends, the time counts as an outage.

**Tests.** `TestCrashOfALeaderInItsNodesFirstPeriodIsAnOutage`, `TestCrashOfALeaderBeforeItsFirstFileIsAnOutage`, `TestLostFilesOfAnotherGroupsLeaderHideNoOutage`, `TestTermOfALostLeaderIsNoOutageWhileItsObserverIsDown`, `TestPauseWithinOneTermIsAnOutage`.
