# A cut-off node reported a new tenant as deleted

**Found by** a model that tested monitoring.

**Symptom.** `tenant usage` printed "deleted" for a tenant that was created while the answering node was cut off.

**Cause.** The node named the rows of other nodes from its own metadata.

**Fix.** If a row has an ID that its metadata has not allocated, it updates the metadata or answers `UNAVAILABLE`. Other queries still need no quorum.

**Test.** `TestStaleNodeReportsNoNewTenantAsDeleted`.
