# A node with stale metadata ended a recovery's wait for a move's source

**Found by** a model that reviewed [that wait](partition-ends-source-copy.md). The only node with the source resumed from a pause, and the recovery kept 0 of 100 records.

**Cause.** A node that has missed a move knows only from the metadata that its unsealed log is a source. It answered before it had fetched that.

**Fix.** The request has the caller's metadata version, and a node refuses it until it has that version.

**Test.** `TestRecoveryWaitsUntilTheLastNodeWithASourceKnowsTheMove`.

**Cost.** One more round of requests in that case.
