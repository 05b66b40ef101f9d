# After one restart at 70% disk use, the archive's lag kept growing

Found by a model that tested real processes on modelled disks. **Fixed.**

**Symptom.** Three nodes have an archive, disks of 100 MB/s and 3,000 IOPS, and 26,000 appends/s of 1 KB from 750 tenants. One is down for 20 s. 145 s after its restart, the lag of every node is 150 s and grows by 1 s a second.

**Cause.** A feedback loop. A catch-up congests the disks, so sorts are slowed and runs are skipped. An upload reads a skipped run with one operation for each record, and asks for its compaction. Neither is slowed on a
congested disk, so both keep the next runs from being sorted. A skipped run of 64 MB costs about 250 MB with 3 shards, because each reads most of it.

**Fix.** The work now has an order: a catch-up, the sorts of new runs, the compaction for uploads, and the uploads. One run each, with the time after the restart at which the lag was normal again:

| Change, in addition to those above | Two intact nodes, s | Restarted node, s |
|---|---|---|
| An upload waits for the compaction of scattered records ([`awaitSort`](urgent-snapshot-reads-each-record.md)), and that pauses while a sort runs | 111, and about 150 | Not in 145, but its backlog fell |
| For a minute after such a compaction, sorts have its priority, unless a catch-up waits for the disk (`chooseSortPriority`) | 77, 85 | A lag of 94 s at 145 |
| The restarted node takes no load while it has over 256 MiB unsorted, for up to 5 minutes (`isSortingCatchUp`) | 85, 93 | It leads from 109 |

The highest lag is about 90 s. The compaction pauses only on a congested disk. An upload does not wait while maintenance runs another task, which can take minutes there.

**Failed attempt.** Sorts had the compaction's priority during the catch-up too, and the compaction did not pause. The catch-up had then not ended after 145 s instead of 27.

**Cost.** While a catch-up waits for the disk, uploads of unsorted records get little. Sorts at the higher priority can delay flushes, as the compaction does. Leaderships return later to a restarted node.

**Second fix.** With 4 shards on busy processors, the lag still grew without end. [Required sorts](../shared-scan.md) replaced `chooseSortPriority` and the compaction's pause, so the sources skip no run, and the lag peaks at 35 s.
`TestCongestedDiskSortsEveryArchivedRun` and `TestUploadOfOneShardHasAllShardsCompactedInOnePass` fail without it.

**What remains.** Uploads of small records that expire within a minute share their reads only within a pack, or through the scan.

**Tests.** `TestUploadWaitsForTheCompactionOfScatteredAppends`, `TestUploadOfExpiringAppendsCausesNoCompaction`, `TestCongestedDiskSortsNewRunsAfterAnUploadHasWaitedUnlessItFeedsACatchUp` and
`TestNodeLeadsNoArchivedGroupUntilItHasSortedItsCatchUp` cover the parts. No simulated test has the whole loop.
