# A drain lost the node's last usage

**Found by** a model that tested the clients and reports.

**Symptom.** After `node drain` and `node remove`, `tenant usage` had 0 of the 50 appends that the node had led just before, and no warning.

**Cause.** A block's copy goes to a node of one of the source's groups, which is chosen when the block's first period ends. A drained node had no group by then, so it made no copy.

**Fix.** Such a node chooses an active node, in another zone if there is one.

**Test.** `TestDrainedNodeCopiesItsUsageToAnotherZone`.
