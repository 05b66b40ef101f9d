# Two dead nodes of a zone could not both be removed

**Found by** a model that tested the operator's tools.

**Symptom.** The first removal assigned replicas to the second dead node, whose removal was then refused until those replicas were rebuilt.
A dead learner also kept every other refilled replica of its groups from voting.

**Cause.** Any second removal in a group was refused, even that of the replacement. All learners were promoted in one joint configuration.

**Fix.** From format version 3 a removal passes if two other replicas have been desired, and kept their disks, since the group last settled. They vote in every
configuration that the group can have. A current learner replaces the leaving voter of its zone without waiting for the other learners.

The first removal can still choose a dead node: the metadata is deterministic, and does not know which nodes run.

**Tests.** `TestTwoDeadNodesOfAZoneCanBeRemoved`, `TestReplacementOfARemovedNodeCanBeRemovedButNoOtherMember`, `TestRefilledReplicaVotesBesideADeadLearner`.

**Cost.** Changing two replicas of a group can take two joint configurations.
