# No node logged a group without a leader

**Found by** a model that tested the clients and reports.

**Symptom.** The runbook finds a past outage by searching the logs for the problem `no_leader`. After 25 s without a quorum, no log had any problem.

**Cause.** Only the status computed it, from all nodes' reports. [An earlier fix](outage-meets-target.md) added the step to the runbook without checking that.

**Fix.** A node logs it when two consecutive checks find the same replica without a leader.

**Test.** `TestGroupWithoutALeaderIsLogged`.
