# The cost of a catch-up

## Problem

With 30,000 active tenants, a node that was down for 40 s [lagged for over 5 minutes](bugs/many-tenants-delay-catch-up.md), and a refill had not ended after 280 s.
On noisy machines, a follower that nobody had stopped copied 25 snapshots in 150 s, and the leaderships ended as 0, 1 and 16.

All runs of real processes below shared 16 cores with other work, at a load average of 30 to 60, unless they say otherwise. They are single runs.

## Roofline

Three nodes have disks of 125 MB/s and 3,000 IOPS, and take 10,000 appends/s of 200 bytes, which are stored in about 270 and have a key of 35.
An outage of 40 s is 110 MB of entries: 1 s of the receiver's disk, and 2 s with the sort. A refill after 55 s is 170 MB: 1.4 s.
One read for each tenant in each of 5 data files and 10 key runs is 450,000 reads, or 150 s at the 1,500 a second that each of two sources has left.

## Options

| Change, each on top of the previous | Catch-up after 40 s | Refill | Reads of the refill |
|---|---|---|---|
| None | Over 300 s | Over 280 s | |
| **The WAL is kept by free space, and the rule for scattered entries counts shared reads** | 8 s, without a snapshot. The check polls every 2 s | | |
| **Keys of 1,024 logs in a request; data files sorted by group** | | 40 s | 141,000 |
| **Records are requested in the source's order** | | 9.2 s | 9,000 |

`workloads/refill-many-tenants.yaml` is that refill. On 8 quiet cores it took 6.4 s, with a p99 of 71 ms in its worst window against about 30 outside it. At a load average of 74, when payments waited for 0.9 s, it took 50 s.
The likely cause is the link window, which yields to any delay above about 65 ms.

That workload's verification timed out even without a fault, and with the earlier code. The virtual time of cold reads advanced only to the tags of the reads that started, and a log without an earlier read starts at that time.
So a succession of new logs passed every log that had read before. It now also advances with the service, and the verification ends.

Wrong guess: that sorting by group makes a snapshot's reads sequential. A count of reads by call stack showed 12 KB for each read of data, and over ten times as many bytes of index pages as of data.
Files are ordered by incarnation, which is the order of each log's first append on that node, and the receiver asked by log ID. The source now states its order. Sorting by group was not measured without that.

Keys are now most of what a source reads: about 180 MB for 10 MB. A key run is sorted by log ID, so a group's keys lie among those of 15 other groups, and one pass over the run is cheaper than a search for each log.
A log with over 8,192 keys to read is still copied alone, at its own size.

At first a log with streams was copied alone too. A batch now has a second page for them. With 30,000 such logs of four appends, 3,000 IOPS and a load average of 150, a refill took 62 s before and 17 s after.
A drain beside 2,000 appends/s then took 10 s, and every key and one stream of each tenant was read back.

| Not built | Why |
|---|---|
| Key runs and index files sorted by group | It would remove that factor of 16, but changes two formats, whose lookups search by ID |
| One pass for all groups of a node | The snapshots would have to start and end together |
| Always keep a fixed part of the disk as WAL | No message is needed, but a healthy cluster would write new blocks, whose flushes take 5 operations instead of 2 |

The kept WAL has that cost during an outage. An erasure behaves as before, and ignores a follower after 30 s of silence: with the first version it waited 10 minutes, and then paused for ten times as long.

Another model ran nodes of 256 MiB with one of three down. After 1.5 GB of appends with a retention of 5 s, each had 1.8 GB on disk and a peak of 195 MiB, and one was ready 1.3 s after a kill.
A deleted tenant left their files after 30 s, and their WAL with it. So any deletion during an outage turns the catch-up into snapshots.

## Noisy machines

Pauses and slow flushes alone, in `fairlog bench`, gave leaderships of 0, 0 and 17, and no snapshot. The simulator showed both once each link also had a delay that changes every 100 ms, with a mean of 5 ms
(`TestNoisyMachinesCopyNoSnapshotAndLeadFromBothHealthyZones`). The causes:

1. **The link window took all delay for its own queue.** It fell to 16 KiB within five rounds and mostly stayed there, which is under 2 MB/s. A follower that was once behind, or had a slow verdict, got less than the write rate until it needed a snapshot.
2. **Only the leader kept the WAL.** Its successor had the entries since its own last checkpoint, so each handoff could turn a short lag into a snapshot. Heartbeats now carry the lowest index that a member needs.
3. **A node was excluded from leading for 8 s to 8 minutes after it had been slow, and whenever its last flush was slow.** Beside a slow zone every commit waits for that node anyway. Both rules now lapse there. The exclusion after a stalled leadership does not.

| Link window | Noise test | Worst p99 of the slow replica's case on a saturated link |
|---|---|---|
| Unchanged | The slow zone lagged from the fifth second on, and got snapshots after 28 s | |
| Delay in rounds without spare bytes is allowed three times, averaged over 8 rounds | Lags of under 2 s | 14.5 ms |
| Averaged over 2 rounds | The same | 20.6 ms: a failure |
| **The first, and the allowance moves into the baseline** | The same | 14.9 ms |

The last row replaces the baseline's fixed drift. Without it, a route that became 28 ms longer kept the window near 25 KiB: the allowance decayed as soon as the window had left its minimum.

That allowance never ended on a capped link whose window stayed full: the window's own queue kept the delay from falling, and moved into the baseline. In a model of 10 MB/s, the delay was 13 to 29 ms a minute after the noise.
While a link has noise, one round in each 500 ms now has the minimum window, which measures both again. From 10 s after the noise, the delay is under 8 ms at ten seeds. The noise test passes at four seeds; what the probes cost a catch-up was not measured.

With a mean delay of 8 ms, the committed test failed at six of six seeds before these changes, once with leaderships of 0, 0 and 8 and eight snapshots, and passes at all six.
None of this has run on separate machines.

## Limits that follow the rate

The simulator ran a zone with fsyncs of 150 ms at real sizes: segments of 32 MiB, records of 60 KB, and a retention of 1 s. It has no processor limit. Each row is 5.5 s after the fault.

| Change, each on top of the previous | Offered, MB/s | The slow follower |
|---|---|---|
| A receive window of 96 MiB | 700 | Synced 310 to 610 MB/s. Snapshots began after 4 s |
| **The window is what the disk has synced in the last second** | 700 | Kept up, 230 to 400 MB behind |
| The same | 1,100 | Synced 440 to 950 MB/s, and was 2.8 GB behind. It waited for segments, whose preparation takes two syncs |
| **Up to 16 prepared segments and 8 allocations at a time** | 1,100 | Kept up, 170 to 320 MB behind |

A fixed larger window was not built: a disk of 10 MB/s would hold each vote behind 768 MiB for over a minute. The window needs a `--memory-limit` of 8 GiB for 384 MiB, and of 16 GiB for 768 MiB.

Always preparing 16 segments broke three tests of disk space. Preparing them while the disk is flagged slow (3e2b92c8) raised the worst p99 of `TestPaymentsStayFastBesideASlowReplicaAFloodAndImports` over 12 seeds from 17.2 to 20.1 ms.
They now follow the unsynced segments, which gives that test its earlier result at each seed.

Three more limits were changed by calculation, and not measured alone:

| Limit | Was | Is |
|---|---|---|
| Unflushed index entries | About a million, which a checkpoint with four slow syncs reaches at 700,000 appends/s | Also what fits the replication memory: 3.8 million at 16 GiB |
| A checkpoint for the WAL's length | Every 384 MiB | At most once a second |
| A catch-up's copies in one batch, and its reads | 1 MiB and 4 MiB. With batches of 5 ms, it could not exceed 200 MB/s | 1 MiB more than the batch has written; at least 20 ms of the WAL |

On a quiet host of 32 cores, 200,000 appends/s of 3 KB with a zone that was slow for 17 s saturated the event loops, and both builds refused appends. Before the first two changes, three runs
stored 204, 495 and 517 MB/s and copied 0, 55 and 45 snapshots. With them, they stored 426, 482 and 553 MB/s and copied 23, 43 and 5. So that run shows no gain.

At 55,000 appends/s of 8 KB with a zone that was slow for 22 s, the host had 3 to 33% steal time. These are three alternating runs of b146cbbe and 5f3760d9, which also has other work:

| | Snapshots | Disk reads of all nodes, MB/s | Refused | p99, ms |
|---|---|---|---|---|
| Before | 13, 0, 0 | 64, 179, 35 | 901,753, 0, 0 | Infinite, 490, 50 |
| After | 0, 0, 0 | 29, 8, 7 | 2, 0, 0 | 1,122, 64, 36 |

No run of real processes has reached 600,000 appends/s beside a slow zone.

## Simultaneous imports

300 tenants each import 8 MB at a time, beside payments and floods, with a retention of 10 s. Admission started about 35 uploads on each node and served them equally, so all ended late.
Meanwhile they pinned the WAL, and a change of leader discarded them. These are single runs of 80 s, three at a time on 8 cores without other work.

| | Disks of 30 MB/s: imports, MB/s | Most disk use, GB | Disks of 100 MB/s: imports, MB/s | In the first 20 s | Most disk use, GB |
|---|---|---|---|---|---|
| Before | 0 | 1.6 | 36 | None | 4.4 |
| No upload starts while the active ones need over 2 s | 6.3 | 1.0 | 40 | 79 | 2.6 |
| **Only one that exceeds a grant waits** | 4.4 | 1.2 | 40 | 79 | 2.5 |

The runs at 30 MB/s had 12, 35 and 57 handoffs, which were not traced, and payments had a p99 of 23, 24 and 57 ms. In the simulator, 100 imports with a handoff every 10 s stored none in 30 s before, and 29 with the first variant.

The first variant was not kept, because a bulk append of 128 KiB beside 18 importers then had a p99 of 10.8 s instead of 0.5 s. It now has 0.2 s, in a quieter run, and weights of 3 and 1 get 2.9 to 1.

A similar run with the paced admission, 2,000 payments/s and disks of 30 MB/s logged no handoff in 60 s. Payments had a p99 of 16 ms, and 111 ms in one window. Imports stored 3.5 MB/s, and 281 of 308 were refused.

The variant that was kept still ignored weights at the start. Beside ten importers of 16 MB on disks of 40 MB/s, a tenant with weight 30 got 3.1 MB/s instead of 18.7, because each of its uploads waited for theirs.
An upload is now deferred only behind those with fewer remaining bytes for each unit of weight. In the simulator, three uploads with weight 100 took 11.1 s before, and take under 3 s.

| Not built | Why |
|---|---|
| Order the chunks by the end of their upload | It needs no limit, but the last round of a move would wait behind whole uploads |
| Resume an upload at the next leader | It changes the replicated state and the protocol, and frees no WAL |

A handoff still discards the active uploads: 2 s of work, or two uploads. The deferred ones have an order of their own, which belongs in admission's queue of uploads.
