# After an upgrade, the archive's verification filled the disks

**Found by** a model that tested the archive's fixes on real processes. It was a regression of [this fix](url-change-accepts-truncated-segment.md), and was not released.

**Symptom.** After a rolling upgrade without a fault, a tenant that wrote 3 MB/s beside 600 idle ones evicted nothing, and got `DISK_FULL` after 70 s on 768 MiB disks.

**Cause.** A log evicted nothing until it was verified back to its local start, even on a full disk. All logs shared one FIFO, one segment per turn, so each of its segments waited for an evicted segment of every other log.

**Fix.**
- Segments whose appends the replicas store have priority. The wait thus depends on the data on the disks, and not on the archive's size.
- A log whose chain was evicted when its check started does not wait: the leader has read back every later segment.
- Low space evicts unverified appends, unless the leader has found one of their segments missing or corrupt. The bucket that received them has them, and `archive_lagging` still lasts until every segment is verified.

| Rejected | Why |
|---|---|
| No verification after an upgrade | Earlier releases have not recorded their URL, so the same restart may have changed it |
| Only the priority | With a long `--archive-local-age`, a slow bucket or frequent elections, the local segments alone can take hours |
| Evictions that never wait | The replicas would drop the intact copy of a damaged segment without need, and reads would fail until its repair |

**Tests.** `TestEvictionsDoNotWaitForTheVerificationOfOtherTenantsEvictedSegments` and `TestLowSpaceEvictsUnverifiedAppendsAndKeepsTheLag` fail without the fix.
`TestLowSpaceKeepsTheAppendsOfASegmentThatIsKnownToBeDamaged` checks its limit.

**Cost.** If low space evicts the appends of a damaged copy before the leader has reached it, they are unreadable until the operator overwrites it from the old bucket. An upgrade still downloaded the archive, until [a later fix](upgrade-downloads-whole-archive.md).
