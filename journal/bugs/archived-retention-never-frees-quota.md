# With an archive, retention never made room below the quota

**Found by** a model that checked client histories. With `retention_bytes` of 4.5 MB and a `storage_quota` of 5 MB, every append got `QUOTA_EXCEEDED`, without a fault.

**Cause.** Retention trims archived records by whole blocks, because each search downloads one. Its limit advances only with appends, which the quota refused before the block's end.

**Fix.** If the quota has no room for the rest of the block and the largest append, retention waits only until the next append expires.

**Failed attempt.** An append near the quota caused one search. A model that reviewed it showed that records which expired between two appends still got the second refused.

**Rejected.** Not counting the block against the quota would let a tenant exceed it with records that have not expired.

**Tests.** `TestRetentionOfArchivedRecordsKeepsATenantBelowItsQuota`, `TestArchivedRecordsThatExpireBetweenTwoAppendsFreeTheQuota`.

**Cost.** Up to one block download a second for a tenant that close to its quota, while its appends expire. 120 tenants at 2 MB of a quota of 15 MB downloaded about 500 MB instead of 8 MB, for 48 MB of appends.
