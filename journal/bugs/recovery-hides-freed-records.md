# A recovery reported freed records as kept, and they then appeared as trimmed

**Found by** a model that checked client histories, on two paths: with an append in flight, and with metadata that lacked the tenant's move.

**Cause.** The offer of a snapshot without a log freed that log's records at once. The recovery inferred this from an empty range, which a later append defeats, and only when it compared logs.

**Fix.** Such a log is freed only once the disk is low on space, and the checkpoint then records its ID. A recovery treats a recorded log as missing: it continues from the archive or empty, and is reported from there.

Reporting every stored start above the applied one as a loss was rejected. An ordinary trim in a snapshot looks the same, and an epoch that starts below it discards the archived segments.

**Cost.** The checkpoint has one more list for each group, which earlier releases ignore. A log that 77f9a9b has freed is still only inferred.

**Test.** `TestRecoveryKeepsOrReportsTheLogThatASnapshotLacks`.
