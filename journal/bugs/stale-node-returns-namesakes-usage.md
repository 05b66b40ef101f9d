# A cut-off node returned a deleted tenant's usage

**Found by** a model that tested the reports and limits.

**Symptom.** A tenant was deleted and created again while a node was cut off from its peers. That node answered `tenant usage NAME` with the deleted tenant's 1 append instead of the new one's 7, without a warning.

**Cause.** It updated its metadata only for a name that it did not know.

**Fix.** It tries to for every name. If that fails, it asks the other nodes for their routes, and answers `UNAVAILABLE` if one has a later tenant. A node that it cannot reach is in `missingNodeIds`.

**Cost.** One round trip to the metadata leader, and up to 1.7 s without one.

**Test.** `TestStaleNodeReturnsNoUsageOfADeletedNamesake`.
