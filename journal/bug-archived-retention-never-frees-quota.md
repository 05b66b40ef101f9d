# With an archive, retention never made room below the quota

**Found by** a model that checked client histories. With `retention_bytes` of 4.5 MB and a `storage_quota` of 5 MB, every append got `QUOTA_EXCEEDED`, without a fault.

**Cause.** Retention trims archived records by whole blocks, because each search downloads one. Its limit advances only with appends, which the quota refused before the block's end.

**Fix.** An append that leaves less room in the quota than the rest of that block ends the wait, so retention searches again within a second. That also covers `retention_age`.

**Rejected.** Not counting the block against the quota would let a tenant exceed it with records that have not expired.

**Test.** `TestRetentionOfArchivedRecordsKeepsATenantBelowItsQuota`.

**Cost.** Up to one block download a second for a tenant that appends that close to its quota.
