# A refill reads each unsorted record alone, and starves the archive (fixed)

Found by a model that wrote none of the code, on real processes with modelled disks.

**Symptom.** Three nodes with 3 shards and 12 groups have an archive, disks of 60 MB/s and 1,500 IOPS, and 9,000 appends/s of 1.3 KB without retention. The bucket fails from 5 to 45 s.
One node is wiped at 25 s, killed at 35 s, and restarted at 45 s. When the load ends at 130 s, one source has not finished any of its groups and has uploaded nothing.

**Cause.** The WAL takes a quarter of the bandwidth but many of the operations, so runs stay unsorted. A snapshot that no quorum waits for reads those with an operation for each record, which takes the remaining operations.
It precedes the sorts and the compaction that uploads wait for, so the unsorted part keeps growing.

One run each, at 130 s:

| Build | Lag of the refilled node at its two sources, MB | Unsorted there, MB | Archive's lag, s |
|---|---|---|---|
| d8d531df, before [uploads waited for compactions](archive-never-catches-up-after-restart.md) | 1,304 and 1,348 | 778 and 495 | 130 |
| With that change | 0 and about 1,340 | about 420 and 680 | 130 |
| Failed attempt: every copy waits for the compaction, as an upload does | 535 and 1,349 | 475 and 531 | 130 |

**Fix.** Snapshots share [one pass over the WAL](../shared-scan.md), and the sorts of archived runs keep up with it. The refill ends 25 s after the restart, and the archive's lag is normal after 47 s.

**Tests.** `TestRefillOfUnsortedAppendsSharesItsDiskReads` covers the refill's reads, and `TestCompactionAfterAnOutOfOrderCatchUpTakesFewPasses` the refilled node's.
