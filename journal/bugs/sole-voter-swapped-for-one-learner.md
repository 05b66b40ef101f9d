# A recovered group moved its only vote to another node, which acknowledged on one disk

**Found by** the simulator, as soon as its exemption of one synced disk was limited to the recovered replica: 26 of 633 recovery seeds failed. **Fixed.**

**Symptom.** All three disks of a group were lost, and it was recovered on node 4. Node 1 refilled first, became the only voter, and acknowledged appends that only its disk had, without `--allow-single-voter`.

**Cause.** A learner is swapped early for a leaving voter of its zone. That also applied to a sole voter. The refusal of writes belongs to the rebuilt replica, so the successor did not have it.

**Fix.** A sole voter is never swapped. If it leaves, it is replaced by all current learners once there are two, so it still does not wait for a node that may never return.
Replicating the refusal to the successor would have needed a new format, and would have kept the group on one disk.

**The model.** It accepted one synced disk in every group after any recovery. It now does so only in a recovered group, until the instant in which the rebuilt replica applies its first promotion.
That instant is included because the entries behind the promotion can be committed with it, which random seed 2592478 had shown.

**Tests.** `TestLeavingSoleVoterIsReplacedByAtLeastTwoVoters`, and the `durability` check in `TestRecoveryUnderLoad` and its variants.

**Review,** by reading. With one returned node the group stays read-only and answers `UNAVAILABLE`, although it has two disks. A second node or `--allow-single-voter` ends that. Promoting the learner beside the leaving voter was not tried.
The model was looser in one case: a founding recovery exempted any node's disk, even if it was refused. It now accepts only the survivor's disk. The archive ID of seed 467 only adds expected records.

**One returned node,** shown by a model on real processes. That node's replica did not even start: it waited for a majority of the placement, which are not the group's voters.
An empty replica without such a majority now asks the members, and accepts their sole voter. It is promoted beside the leaving voter, which two refilled replicas then replace.
Test: `TestGroupThatIsRebuiltOutsideItsPlacementAcceptsWritesWithOneRefilledReplica`.
