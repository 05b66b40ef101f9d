# An expired import kept counting toward the quota of the stream index

**Found by** a model that read the code, as a lead. A test of the leader confirmed it. No release has it.

**Symptom.** A tenant imported records with streams, wrote a few more much later, and trimmed the import. After its keys had expired, appends with streams still got `QUOTA_EXCEEDED`.

**Cause.** A section of a key run has only its lowest and highest commit time, so the estimate assumed evenly spread entries. With 90% of them in the first moment, their expiry lowered it by almost nothing.

**Fix.** While a tenant's estimate exceeds half of its quota, the leader reads the first 2,048 entries of each partly expired section, once for each horizon. They are in hash order, so they are a random sample. The lower of the two estimates counts.

| Rejected | Why |
|---|---|
| Quantiles of the commit times in each section | A new format of runs, and more memory for every log |
| A merge of the run | One tenant could have a run of all tenants rewritten at each step of its horizon |

**Cost.** One read of 72 KB for each such section and horizon, so at most every 10 minutes. A new leader can refuse until its first scan of the logs, about a second.

**Tests.** `TestExpiredImportDoesNotCountTowardTheQuotaOfTheStreamIndex`, `TestSampleLowersTheEstimateOfStreamBytesAfterTheExpiryOfAnImport`.
