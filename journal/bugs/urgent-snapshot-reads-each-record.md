# Snapshots that a quorum waited for took one disk read for each record

Found by a model that tested real processes on modelled disks. **Fixed for copies that run together,** whose outage is under twice its limit. Several waves take more: `TestFourWavesOfCopiesTakeTwoPasses` is expected to fail.

**Symptom.** Three nodes have 16 groups, disks of 125 MB/s and 3,000 IOPS, 10,000 appends/s of 1 KB and a retention of 40 s. One restarts and needs snapshots, and another is killed 1 s later.
The groups return after 15 to over 99 s. Their records are 4 s of a disk.

**Cause.** Records that expire within a minute are never sorted, and each snapshot read its own from among those of all groups.

**First fix.** While a group that a shard leads has no quorum and offers a snapshot, the shard's copies wait for the compaction of scattered records, even of expiring ones (`awaitSort`). A compaction reads all logs together.
A read counts as scattered from 8 operations with under 8 KiB each. It proceeds as before if no compaction is possible, or after a minute. The groups return after 17 to 20 s, in one run with 3 shards.

| Attempt | Result |
|---|---|
| The urgency is an argument of the read | No effect in the simulator. The reads had been queued before the second node failed |
| Not built: the snapshots share a scan of the WAL | It needs all copies to advance together, and a request covers only 64 logs |

**Cost.** Those records are written once more. Each shard's compaction reads most of the WAL, so the outage grows with the number of shards. One pass for all shards would be near the limit.
With 9 shards, another model measured 25 to 46 s on processes, in one run. 

**Second fix.** The snapshots of all shards share [one pass over the WAL](../shared-scan.md), and wait for a compaction only at the third. With 9 shards the groups return after 7 s instead of 34.

**Tests.** `TestSnapshotsThatQuorumsWaitForShareTheirDiskReads` had 4 of 16 groups return within 12 s before the first fix, and `TestSnapshotsThatQuorumsWaitForShareTheirDiskReadsAmongShards` took 31 s before the second.
See also `TestConcurrentCopiesOfAllShardsTakeOnePass`, `TestSuccessiveCopiesShareOneCompactionOfAllShards` and `TestCopyContinuesAfterATrimDuringItsWait`.
