# Capacity did not return after failovers

Found by `workloads/failover.yaml`, in a model's [measurement of other fixes](../cost-of-fixes.md#capacity-after-failovers). **Fixed for that workload.**

**Symptom.** 25 to 40 s after a zone's restart, tenants above their share got 70 to 88% of their earlier rate, and the payments' p99 was up to 48 ms.

## Causes and fixes

A trace of each node showed that the restarted nodes never caught up. Their lag of 1.2 GB fell to about 0.5 GB in 20 s. Once the floods began, it stayed there or grew.

| Cause | Fix |
|---|---|
| A replay of over 4,096 small reads became a snapshot, which is meant to read in log order. Records with a short retention are never sorted, so it took the same reads, and keys and checkpoints too. Each ended with a lag that caused the next | That rule applies only if the records have left the WAL |
| Two groups at a time read from disk, one small read each, which left half of the disk idle | Four do, as many as the pacer always admits |
| During a catch-up, floods had the least window, which is 21 MB/s for each leader: all that a disk of 100 MB/s had left. A leader whose own followers had caught up had no limit | A node whose congested disk delays a catch-up says so in its status. Floods and imports of all its leaders then have a window of 16 KiB |
| Floods slow the imports down, so their chunks were [copied to the WAL's end](staged-chunk-pins-wal-during-catch-up.md) every few seconds, beside 100 GB of free space. That halved the floods' rate, also without a fault | On a congested disk the copies wait until the chunks pin an eighth of the free space |

The simulator had one set of replicas with a quarter of that load, and one node down for 10 s. One run each:

| Variant | Catch-up, s | Snapshots | Worst p99 of a second, ms |
|---|---|---|---|
| Before | 24 | 20 | 32 |
| The first fix | 11 | 4 | 15 |
| The first two | 11 | 2 | 12 |
| The first two, beside floods | No group after 30 | 4 | 25 |
| All, beside floods | 22 | 7 | 17 |

The second fix was not measured alone on real processes.

`failover.yaml` on 32 cores, with the trace. The series ran one after the other:

| Build | Ratio | Before, 1,000/s | Afterwards | Passes | Steal time before/afterwards, % |
|---|---|---|---|---|---|
| a73ad9d | 0.82, 0.88, 0.86 | 137, 143, 156 | 112, 126, 134 | No, no, no | 2/1, 0/1, 0/1 |
| The fixes | 1.43, 1.35, 1.01 | 80, 130, 174 | 114, 176, 176 | No, yes, yes | 38/16, 24/0, 1/1 |
| Without the trace, and with [a bound on each batch](bursts-within-a-share-wait.md#the-worst-tenant) | 1.086, 1.094, 0.995 | 156, 164, 176 | 169, 179, 175 | Yes, yes, yes | At most 25, 20 and 0 |

In that last series the p99 was 17.4, 16.5 and 14.0 ms, and the zone caught up in 26, 16 and 14 s.

## Cost

While a catch-up is starved, simulated floods get 5 to 16 MB/s instead of 20 to 27. Imports kept the 12 MB/s that they offered. Staged chunks can pin an eighth of a congested disk's free space.

## Not kept

| Attempt | Result |
|---|---|
| Reads span gaps of 4 KiB instead of 16 | 12 instead of 11 s with the first fix, and over 30 without it |
| One group reads at a time, with those gaps | 14 s |
| The WAL's cache keeps 448 instead of 192 MiB for a lagging follower | On three nodes with all four faults, the catch-up took under 15 s instead of about 38, in one noisy run each. It helps only outages of under 10 s, and `slow-disk.yaml` has had 832 MiB against a limit of 1 GiB |

## What remains

- A catch-up is far slower if one node leads all groups, because the other was recently slow. That was the run of 38 s, in which floods got a quarter of their rate until its end.
- On simulated disks of 60 MB/s, six closed loops often [keep their rate](#floods-within-their-share) during a catch-up.
- With 40% steal time, a group had no quorum for 7.3 s after the loss of the zone. Its replica had probably not caught up from the partition before.

## Floods within their share

**Open.** `TestFloodsGiveWayToACatchUpFromACongestedDisk` passed at its default seed by chance. At 17 of 48 seeds the loops exceeded its limit of 18 MB/s, with up to 31.
A trace showed that they had become established: each wrote 5 MB/s with a share of 10, no tenant was backlogged, and the small window applies only to a lasting backlog.
Since [the replays share their reads](catch-up-never-ends-with-few-iops.md), the catch-up ends all the same, in about 6 s instead of 3. Before, the busiest group could keep losing ground.

| Attempt | Seeds over the limit | Why it was not kept |
|---|---|---|
| Ignore the follower's slow flag, which ends the signal | 3 of 8 | A sick disk would slow the imports |
| The same only while its entries are being read, and shares fall to the guaranteed rates | 1 of 6 | Established payments would lose their promised share |
| An over-share append behind a delayed commit does not establish a rate ("Do not count over-share appends behind delayed commits as a tenant's rate") | 7 of 48 | No cure: loops that grow for 4 s kept 30 MB/s at all of 8 seeds |
| The same for 500 ms after a delayed commit | 2 of 24 | The admission model failed: a p99 of 83 ms, against 50 without admission |
| The third, and the fair rate falls during a starved catch-up | 1 of 24 | The shares of payments would fall with it. That was not measured |

Admission cannot tell those loops from established payments, so a cure would weaken the promise of a share.
The test's loops now grow for 4 s, so that it is an expected failure at every seed tried, with the same limit. Its former script strictly checks the signal and the end of the catch-up.

**Tests.** `TestFollowerGetsNoSnapshotOfUnsortedRecords`, `TestCatchUpFromACongestedDiskIsReportedAsStarvedAndEnds`, `TestFloodsAndImportsOfAllLeadersGiveWayToAStarvedCatchUp` and `TestStagedChunksAreNotCopiedOnACongestedDiskWithFreeSpace`.
