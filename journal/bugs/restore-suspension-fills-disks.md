# A restored tenant's suspended retention fills shared disks

Found by a model that reviewed [the suspension](restore-under-new-key-applies-stale-retention.md), which caused it. It is fixed.

**Symptom.** Nobody ran `token accept-earlier` after a restore into a cluster without an archive, and a restored tenant with a retention of 8 MB went on appending. One run each, with disks of 700 MiB:

- One small disk filled and stayed full. After the kill of another node, an unrelated payment got `DISK_FULL`. The control with that command passed.
- With three small disks, another tenant got `DISK_FULL` for 30 of 134 appends.

**Cause.** `needsSpace` followed the space of a quorum, so one full member never resumed the retention. With a full quorum, it resumed only once appends were already refused.

**Fix.** Retention never resumes by itself. The tenant's appends get `DISK_FULL`, with the name of the command, once any reachable member has less than twice the free space of `SpaceLow`.
A restored tenant without a retention limit, or with a hold, is not refused: the command would free nothing.

**Rejected.** Refusing at `SpaceLow` of the fullest member. Equal disks reach that level together, and it refuses the bulk appends and the largest logs of other tenants until the operator acts.

**Test.** `TestSuspendedRetentionStopsOnlyItsTenantBeforeADiskIsLow`, with one and with three small disks.

**Review by another model.** On three processes, one with a disk of 600 MB, the restored tenant got `DISK_FULL` and kept its first record, also after a leader change. A retry was a duplicate, a neighbor committed with the small disk in its quorum, and `accept-earlier` ended the refusals. Not tried: a move of that tenant.
