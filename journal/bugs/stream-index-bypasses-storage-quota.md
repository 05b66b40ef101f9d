# The stream index counted toward no limit

**Found by** a model that tested neighbors.

**Symptom.** A tenant with a quota of 40 MB appended empty records with a stream. At 20 MB by the quota's count, its index had 400 MB, and another tenant got `DISK_FULL` as the largest.

**Cause.** The quota and the choice of the largest tenants counted only the log. A record with a stream also takes 35 bytes of index, which outlast a trim by `key_retention`.

**Fix.** `Index.EstimateStreamBytes` counts a log's flushed entries. The sizes that select the largest tenants include it, and an append with streams is refused once it has reached `storage_quota`.

The index has a limit of its own, instead of a part of the same one. With one sum, every tenant with streams near its quota would be refused at the upgrade, and a trim would no longer make room at once.
A run whose entries have partly expired may never be merged, so the estimate omits those entries by interpolating their commit times.

**Cost.** A tenant can take twice its quota, plus the unflushed entries and, until a merge, the expired ones. One whose index already exceeds its quota must raise that. An append with streams and a quota reads one section for each run.
`tenant get` and the balancer still show and use the size of the log alone. Keys count toward no limit, as documented.

**Tests.** `TestStreamIndexIsLimitedByTheQuota`, `TestEstimateOfStreamBytesFollowsTheFilesAndTheHorizon`.

**Second test.** Another model wrote 500,000 records with streams, partly at 2c5a5ba7, and read each replica's estimate from the refusal. After the upgrade, crashes, a catch-up and two moves, it was between 80% and 109% of 35 bytes a record.
The upgrade step named too small a quota: a floor has a backup, so a stream takes 70 bytes, and entries outlast `key_retention` by up to a quarter. The refusal also advised a trim, which frees no floor. Both texts are corrected.
