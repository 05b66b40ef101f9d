# After a restore under another key, retention precedes a repeated hold

**Found by** a model that tested restores, from reading. Real processes confirmed it. It is open.

**Symptom.** A tenant with a `retention_age` of 20 s got a hold that the archive lacked. Within 30 s of a restore under another cluster key, retention had trimmed all 5 records.

**Cause.** Retention [waits only while tokens are suspended](bug-recovery-applies-stale-retention.md), and a restore under another key suspends none.

**Failed attempt** (841e5dc, not merged). Such a restore set a suspension that covers no token. The 5 records stayed. But no refused token makes the operator end that suspension, and the released procedure has no such step.
A restored tenant with a `retention_bytes` of 8 MB and a `storage_quota` of 24 MB stored 17 appends of 1 MiB and then no more, against all 40 without the change.
That would threaten every such restore, whereas the bug needs a change within the archive's lag, and leaves the records in the source's bucket.

**Way around it.** Repeat the last holds and retention changes at once, and keep the source's bucket. After a deletion of the tenant, a second restore and the hold, all 5 records stayed. The tenant then has another ID.

**Test.** `TestRestoreUnderAnotherKeyKeepsTheRecordsOfAnUnarchivedHold` is expected to fail.
