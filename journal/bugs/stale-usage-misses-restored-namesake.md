# A cut-off node returned a deleted tenant's usage after a restore of its name

**Found by** a model that tested the [earlier fix](stale-node-returns-namesakes-usage.md) on three nodes.

**Symptom.** A tenant was deleted, and its name was restored from an archive while a node was cut off. That node answered `tenant usage NAME` with the deleted tenant's rows, without a warning.

**Cause.** It took another node's tenant for a later one only if its ID was at least the local counter. A restored tenant can keep a lower ID.

**Fix.** Without a metadata quorum, any other ID of that name makes the query `UNAVAILABLE`.

**Cost.** A current node without a quorum also refuses the query while it reaches a node that still has the deleted tenant.

**Test.** `TestStaleNodeReturnsNoUsageOfATenantThatARestoreHasReplaced`.
