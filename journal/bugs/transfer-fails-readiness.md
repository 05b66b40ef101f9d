# A leader transfer failed /readyz on every node of its group

**Found by** a model that tested the operator's procedures on real processes.

**Symptom.** With 512 groups, after one node's restart no node was ready in 8 to 23 of about 590 polls.

**Cause.** A node was not ready while any of its groups had no leader, and a transfer causes that on all replicas at once.

**Fix.** The report ignores the first second of an election at a replica that has caught up. Balancing and the deletion of quarantined data keep the strict condition.

**Cost.** A node that has lost a group's quorum fails `/readyz` 1 s later.

**Tests.** `TestNodesStayReadyDuringALeaderTransfer`, and `TestIsolatedNodeIsNotReady` for the bound.
