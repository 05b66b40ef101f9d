# Three limits of the key index with billions of keys

**Found by** a model that tested limits, by unit tests.

**Symptom.** A merge step held 840 MB of filters. After each flush the event loop copied up to 330 MB. Rewrites of old runs kept 100 new runs from merging.

**Cause.** A step finished all partitions between two keys at once. A log's summary had an entry for each partition of its history, also without filters. The
oldest runs took all six merge slots.

**Fix.** A step ends after one buffer of output, wherever it is. A summary leaves out the runs without filters in memory. At most two merges of about the same
size run at a time.

**Tests.** `TestMergeStepOfCopiedKeysHasBoundedMemory`, `TestSummaryCostIsIndependentOfKeyCount`, `TestRewritesOfOldRunsDoNotBlockMergesOfNewRuns`.

**Cost.** Rewrites of many old runs go two at a time instead of six.
