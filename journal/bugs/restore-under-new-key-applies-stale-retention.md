# After a restore under another key, retention precedes a repeated hold

**Found by** a model that tested restores, from reading. Real processes confirmed it. It is fixed.

**Symptom.** A tenant with a `retention_age` of 20 s got a hold that the archive lacked. Within 30 s of a restore under another cluster key, retention had trimmed all 5 records.

**Cause.** Retention [waits only while tokens are suspended](recovery-applies-stale-retention.md), and a restore under another key suspends none.

**Failed attempt** (not merged). Such a restore set a suspension that covers no token. The 5 records stayed. But no refused token makes the operator end that suspension, and the released procedure has no such step.
A restored tenant with a `retention_bytes` of 8 MB and a `storage_quota` of 24 MB stored 17 appends of 1 MiB and then no more, against all 40 without the change.
That would threaten every such restore, whereas the bug needs a change within the archive's lag, and leaves the records in the source's bucket.

**Fix.** The attempt failed because a deferred trim also deferred its effect on the quota. Each `StartRestore` now sets a suspension that covers no token, and only the retention of restored tenants.
Their leaders still search for the expired records, and omit them from `storage_quota`. The command and `retention_suspended` name `token accept-earlier`.

**The same mistake elsewhere.** Under the same key, one acceptance covered a whole catalog. A tenant that was restored after it, by a second command or by the running one, was trimmed before it could get a hold. It now starts a suspension too.

**Rejected on paper.** A grace period: the operator can need longer. Ending the wait at a tenant's first update: the archive can lack two changes.

**Cost.** Until that command, restored logs keep their expired records and keys, also those of earlier restores. Above its quota, a tenant gets `THROTTLED` after a change of its leader or settings until the next search, which runs each second.

**Low space.** At first, retention applied to a restored log that had grown while space was low, so that the disks did not fill. That still deleted held records.
Now [the tenant's appends are refused](restore-suspension-fills-disks.md) instead.

**Tests.** `TestRestoreUnderAnotherKeyKeepsTheRecordsOfAnUnarchivedHold`, `TestRetentionOfARestoredTenantWaitsForTheOperatorWithoutFillingItsQuota` and `TestAcceptanceUnderTheSameKeyDoesNotCoverATenantThatIsRestoredLater`.
`TestRetentionOfARestoredTenantWaitsWhileSpaceIsLow` covers low space.
