# Floods starve the archive and sorting on noisy machines, until the disks are full (fixed in part)

**Found by** the model that ran [the main job in production](../time-breakdown.md#the-disks-fill) on 12 separate virtual machines, once.

**Symptom.** 120,000 retained payments a second, a tail, imports and floods with 5 s of retention, on nodes with 24 GB free and 2 to 23% steal time. The archive's lag grew to 280 to 540 s on six of eight leaders.
From 365 s on, 2.9 million payments were refused as `DISK_FULL`. The floods stored 252 MB/s, and the disks were 36 to 67% busy. The slow zone's nodes filled too.

**Cause.** Traced in the simulator, which reproduces the growth of the WAL. 2c5a5ba7 has it too.

1. Flushes that jitter shrink the window of background I/O to its minimum, although the disk has no queue. Sorts then get an eighth of the WAL's write rate, and most runs are skipped.
2. A skipped run keeps whole WAL segments, which are mostly expired floods: 12 to 16 GB for 1.3 to 2.6 GB in production.
3. The compaction that frees such sparse segments always has the priority `Maintenance`, which also gets an eighth. No age or size of the backlog raises it, so the WAL grows if the retained appends exceed what both copy.
4. Without a known limit there is no grant, and admission sees no queue. So nothing slows the floods.

Two leaders without unsorted records lagged as well. Whether their uploads waited for disk reads or for the bucket was not traced, and the simulation has no archive.

**Measurements.** Three simulated nodes get 6 MB/s of retained payments, and are offered 24 MB/s of imports with 1 s of retention. In an eighth of all periods of 5 ms, a sync takes 15 ms longer. The compaction age is 10 s instead of 5 minutes.
With disks of 1 GB/s, the leader's WAL has 445 MiB after 24 s (464 at 2c5a5ba7), and 90 MiB without jitter at both. The variants ran for 30 s, at one seed:

| Variant | Disk, MB/s | WAL, MiB | Imports, MB/s | Worst p99 of 2 s, ms |
|---|---|---|---|---|
| No fix | 1,000 | 554, growing | 24 | 17 |
| Floods and imports give way, as to a starved catch-up | 1,000 | 474, growing | 17 to 22 | 17 |
| An overdue compaction of sparse segments has the priority `OverdueMerge` | 1,000 | 111, steady | 24 | 17 |
| Both | 1,000 | 116, steady | 17 to 23 | 22 |
| No fix | 60 | 504, growing | 18 to 22 | 23 |
| Floods and imports give way | 60 | 306, growing | 10 to 13 | 21 |
| The priority | 60 | 104, steady | 15 to 20 | 23 |
| Both | 60 | 104, steady | 10 to 15 | 26 |

The first guess was that a backlog should stop the floods. That alone is no cure: the rate of sorting is a part of the WAL's rate, so it does not rise when floods give way.
With disks of 20 and 30 MB/s, no variant changes the WAL. Its segments are over a third live there, so they count as not sparse.

**Fix.** The priority alone, once the oldest table is a minute old and the disk is congested. Declared disk limits make floods pay for sorting, and a `limit_rate` bounds the floods, but neither was tried.

**Tests.** `TestWALStaysBoundedBesideImportsWhileFlushesJitter` fails without the fix, at each of four seeds.

Another model has read the change to the compaction's priority, and found no defect.

## The archive's lag, on processes

Three nodes with five shards on tmpfs took 30,000 retained payments a second from 675 tenants, 4 MB/s of imports, and 25 floods with 5 s of retention. One node had fsyncs of 150 ms.
They shared 12 cores with other work, at a load average of 50 to 145. A temporary build added 0.4 ms to each disk read, and gave a directory the delays of S3: 80 ms and 50 MB/s for a put, 30 ms and 80 MB/s for a get.
It had the symptom, with the fix above: a leader uploaded 5 to 6 MB/s of the 17 that it needed. Without those delays, at 20,000 payments a second, the lag stayed under 25 s.

A log of each upload's phases and each sort showed these causes:

| Cause | Evidence | Change, in d7f3e410 |
|---|---|---|
| **Each shard ran one upload at a time.** A start needed room for the largest object, which is all of a shard's memory from four shards on | Under load, every upload ended with none other running | It needs room for its own size |
| **Jobs that waited for a processor filled the window of the disk.** Its minimum is one large or four small operations for a priority, and each also counted during two handoffs of 5 to 10 ms | A pack of 4 MB took 2 to 6 s to read, and 0.35 s to store | The window also has the transfer rate times the WAL's mean handoff time |
| **A skipped sort of one shard keeps the run's segments for all,** and uploads then read each record alone | The slow node's sorts took 26 to 45 s, and most runs were skipped | Sorts get at least the rate of floods and imports |
| **Nothing slowed floods and imports** | | They get their least window while compaction or the archive [is behind](../../docs/storage.md#disk-budget) |

One run each, on a machine whose load varied, so only large differences count:

| Build | Load average | Each leader's uploads, MB/s | Highest lag, s | A leader's disk, GB |
|---|---|---|---|---|
| Before | About 110 | 6 and 5 | 132 after 132 s | 10.7, growing by 0.1 a second |
| The first and third change. The fourth had no effect | About 100 | 6 and 11 | 184 after 184 s | 15, growing |
| With the second and the fourth | About 110 | 18 and 18 | 67 | 4.9, steady |
| As landed, for 180 s, with floods of up to 240 MB/s | 50 to 60 | 24 and 22 | 70, and 20 to 32 at the end | 6.4, steady |

The first change alone was not run on processes. In the simulator it raises the concurrent uploads of 12 shards from 20 to over 24.

**The cost.** Retained floods now pay for their sort on a disk without a known limit too. `isolation.yaml --variant quick` ran with unlimited retention, periods of 6 s and disks of 125 MiB/s that queue,
with and without the second and third change, in turn. The host's load rose after the first pair:

| | Load average | Floods and imports, MB/s | The payments' p99, ms |
|---|---|---|---|
| Without | 11, 62, 87 | 86, 74, 27 | 14.3, 23.4, 219 |
| With | 13, 75, 55 | 56, 40, 57 | 15.6, 92, 16.0 |

Wrong guesses:

- **That more uploads at a time would suffice.** They then waited for the same window.
- **That a slow node should never slow the floods.** Starved leaders are flagged slow too, which disabled the fourth change. The exemption now covers only compaction.
- **That an upload's wait shows every backlog.** A few large importers take turns quickly however far they lag, and a history that is archived for the first time would have held all imports for days.
  So the wait counts only below the full size of a segment, and full segments count by their part of the free space.
- **That the wait may count at all.** It let [a slow bucket throttle new payers](slow-bucket-refuses-new-payers.md), and was removed.

**What remains.**

- While no append waits for admission, a flood's share grows with its rate, and it counts as a payer. In the last run almost none of 200 MB/s was over its share, so only the first two changes applied.
  The slow node then kept 16 GB, which is the minute until a compaction is overdue. A smaller disk depends on the compaction at low space.
- The least window is a chunk in each round trip. On a short path that can exceed a slow bucket, until low space refuses the imports and the largest tenants.
- [On separate machines](#on-separate-machines), the disks still fill at a high rate of payments.

**Tests.** Each fails without its change: `TestEachShardUploadsSeveralSegmentsAtATime`, `TestJobsThatWaitForProcessorsDoNotFillTheWindow`, `TestSortsOnACongestedDiskGetTheRateOfFloodsAndImports`
and `TestArchiveSlowsImportsOnlyIfItsBacklogFillsTheDisk`, whose backlog grows by about 80 MB/s without it. `TestOnlyASlowCompactionOfSparseSegmentsIsABacklog` covers the verdict of compaction, but no test has floods give way to it.

## On separate machines

5fff841c ran [the same workload at two rates](../separate-machines.md#production), with 24 GB free on each node. At the first run's 120,000 payments a second, no disk had under 9.3 GB free, although the floods stored 300 MB/s.
The archive's lag still reached 396 s on one node. It was about 22 s in most minutes.

At 250,000 a second, payments were refused as `DISK_FULL` from 337 s on, 5.7 million in all.

| Finding | Evidence |
|---|---|
| **The archive was too slow, also between the floods** | The eight leading nodes uploaded 240 MB/s between the neighbors' periods and 202 beside them. The retained tenants stored about 250, and a byte in a pack is uploaded twice. One node's sorted files had 13 GB after 4 minutes, and its WAL 5.6 |
| The bucket was not the limit | A separate put of 8 MB took 0.19 to 0.29 s. Nine goroutine dumps of three nodes had one to four requests in flight, of the 16 uploads that a node may run |
| The uploads probably waited for processors | The nodes that lagged most had the longest run queues, or steal time. An upload copies one log after another, with at least three handoffs for each. The phases of an upload were not timed |
| **The floods did not give way** | They stored 144 MB/s in the first 260 s, and 157 afterwards. None was refused as `DISK_FULL`, because low space refuses the largest tenants, and a flood with 5 s of retention is small |

`disk_used_bytes` [counted the holes](used-bytes-count-holes.md) that a nearly full node had punched: it showed 40.6 GB for a directory of 19.8 GB. `disk_free_bytes` was right.

## Starved sorts and uploads

| Change | Test that fails without it |
|---|---|
| [Sorts of archived runs keep up](../shared-scan.md), and floods give way when one is late | `TestFloodsAndUploadsGiveWayToALateSortOfArchivedRuns` |
| Floods give way when logs that lag by four intervals do not gain, and their uploads wait more for the node than for the bucket. A slow bucket and a first history, which gains, do not count | `TestImportsGiveWayToUploadsThatWaitForTheirNode`: the backlog grows by 81 MB in 2 s without it |
| A pack reads its logs together, and takes one job for each instead of five | `TestPackOfManyTenantsSharesItsDiskReads` |
| A sort's job grows with the time of a handoff | None |

None of this has run on separate machines.

## A throttle for tenants within their shares

Every earlier rule limited only work beyond the shares, and a share is twice its tenant's rate while nothing waits. So a flood that the WAL could take never gave way.
A node now [sets one rate per unit of weight](../../docs/admission-rules.md#background-work-that-falls-behind) while a catch-up, its archive or its sorting loses ground. Its status carries the rate, and the leaders apply it through the bucket of `limit_rate`, which precedes every band.
Earlier releases ignore the field. Without a throttle, an append costs one more comparison in each check of that bucket.

Three nodes on four shared cores had modelled disks of 100 MB/s and an archive interval of 1 s. 12 tenants of weight 1 wrote 55 to 60 MB/s within their shares, beside 4,000 payments a second of weight 10. All was retained. One run each:

| Rule for halving the rate | Lowest rate, KB/s | Payments refused | Remark |
|---|---|---|---|
| The backlog exceeds its last three samples | 64 | Not recorded | Uploads waited 20 s for the compaction of skipped runs, and showed no progress meanwhile |
| It has grown by as much as in its worst period | 125 | 0 | The rate falls more slowly as the load falls |
| **The same, and that compaction's gain counts** | 530 | 0 | The 12 tenants got 6 MB/s for 45 s, and then 36. The payments' p99 fell from about 100 to 13 to 25 ms |

| Wrong guess | What happened |
|---|---|
| Any stalled read shows a disk that a throttle cannot help | A saturated disk has reads of 250 to 400 ms. Only one of over 2 s counts now |
| The rate may rise whenever the backlog shrinks | It settled where the backlog hardly shrank: a catch-up had gained a third in 45 s |
| The worst growth should be forgotten over time | The required gain then fell to nothing |

**Tests.** Without the throttle, the archive's backlog of `TestFloodsWithinTheirSharesAreThrottledUntilTheArchiveGains` reaches 539 MB, and the catch-up of `TestTenantsWithinTheirSharesAreThrottledUntilACatchUpGains` loses ground.
`TestBacklogThatFewerAppendsWouldNotEndStartsNoThrottle` has a dead and a slow bucket, a dead node and a stalled follower. `throttle_test.go` of `admission` covers the weights and the guaranteed rates.

**What remains.**

- The throttle for sorting has run only in the controller's model, and none has run on separate machines.
- A backlog behind a bucket that is merely too slow slows only floods and imports.
- A new leader measures its backlog anew. If saturated disks make the leaders change every few seconds, no throttle starts.
- If an upload hangs on the node for another cause, the rate falls to the guaranteed rates for up to a few minutes before the node gives up.

**On kernel-throttled disks.** A second model gave 48 skewed tenants 12 MB/s on disks of 25 MB/s, with an archive interval of 2 s. The archive's lag of 53940893 grew for the whole run, to 62 s, and nothing was refused.
With the throttle, it peaked at 49 s and was back at 2 s after 71 s. The rate fell to the guaranteed rates, and the tenants got 5 of their 12 MB/s.
A throttled tenant's share falls with its rate. So it stays over its share after the throttle's end, for as long as background work fills the disk: over 60 s in one run. The status then names no cause.

## After a throttle

Open, and found by a model that tested the throttle on real processes. After a throttle had ended, its tenants stayed over their shares and were refused while background work filled the disk, for over 60 s in one run.
The status names no cause then. It was not traced, and has no test.
