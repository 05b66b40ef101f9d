# A tenant that was newer than the first restore lost its ID

**Found by** a model that tested the archive.

**Symptom.** Its saved positions got `TENANT_NOT_FOUND`, although the target had never used the ID.

**Cause.** The reservation ended at the first catalog's counter.

**Fix.** A tenant keeps any ID that the target has skipped. See [the skip of IDs](position-other-cluster.md).

**Tests.** `TestRestoresOfOneArchiveKeepTheTenantIDAndGetDifferentEpochs`.

**Cost.** None.
