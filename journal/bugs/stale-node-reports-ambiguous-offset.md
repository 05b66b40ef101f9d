# A stale node described a deleted tenant as the present one

**Found by** a model that reviewed the clients' fixes.

**Symptom.** A read without an epoch got `POSITION_DISCARDED`, with the ID and epoch of a tenant that had been deleted, instead of `TENANT_NOT_FOUND`.

**Cause.** `checkBareOffset` refused from the node's own copy of the metadata.

**Fix.** It updates the metadata before it refuses. **Test.** `TestStaleNodeReportsADeletionInsteadOfAnAmbiguousOffset`.

**Cost.** Without a metadata quorum, that refusal is `UNAVAILABLE`.

**What went wrong first.** A model that tested this fix got a final `TENANT_NOT_FOUND` for a trim whose name had a successor: that path skipped `convertLocalFailure`. `TestAmbiguousTrimAtAStaleNodeCanBeRepeatedInTheSuccessor`.
