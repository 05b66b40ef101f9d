# Two restores of one archive got the same epoch

**Found by** a model that tested the archive.

**Symptom.** A position from the first restored cluster skipped records of the second.

**Cause.** The epoch was the next value after the catalog's counter.

**Fix.** See [the skip of IDs](position-other-cluster.md).

**Tests.** `TestRestoresOfOneArchiveKeepTheTenantIDAndGetDifferentEpochs`.

**Cost.** None.
