# A node without metadata reported a healthy cluster

**Found by** a model that tested the operator's tools.

**Symptom.** On an empty directory and without peers, the status had no problem, and the lists of tenants and deletions were empty.

**Cause.** The status asked the nodes of the local metadata, which had none. The lists ignored a failed update.

**Fix.** The status fails with `UNAVAILABLE` and the node's own problems. Both lists fail without current metadata.

**Tests.** `TestNodeWithoutMetadataReportsNoStatus`, `TestAdministrationNeedsCurrentMetadata`.

**Cost.** No list of tenants without a metadata quorum. `GetTenant` still answers from the node's copy.
