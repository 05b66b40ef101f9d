# A group that was added before the lost nodes returned kept one replica

**Found by** a model that tested the operator's tools. After `node recover` and `group add`, the new group stayed on one node, and the
status said "0 problems". One lost disk then lost all of its appends.

**Cause.** A lost node cannot receive replicas, and only a new node's first registration completed the groups that lacked one.

**Fix.** `group add` is refused while an active node's disk is lost. At format version 3, the raise itself and the registration of a
lost node complete every group that lacks a replica or a zone, which repairs the groups that 77f9a9b has left.

**Cost.** After a recovery, groups can be added only once the lost nodes are back or removed.

**Test.** `TestGroupThatWasAddedBesideLostNodesGetsAllReplicas`.
