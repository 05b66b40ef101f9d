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

Wrong guess: that sorting by group makes a snapshot's reads sequential. A count of reads by call stack showed 12 KB for each read of data, and over ten times as many bytes of index pages as of data.
Files are ordered by incarnation, which is the order of each log's first append on that node, and the receiver asked by log ID. The source now states its order. Sorting by group was not measured without that.

Keys are now most of what a source reads: about 180 MB for 10 MB. A key run is sorted by log ID, so a group's keys lie among those of 15 other groups, and one pass over the run is cheaper than a search for each log.
A log with over 8,192 keys to read is still copied alone, at its own size.

| Not built | Why |
|---|---|
| Key runs and index files sorted by group | It would remove that factor of 16, but changes two formats, whose lookups search by ID |
| One pass for all groups of a node | The snapshots would have to start and end together |
| Always keep a fixed part of the disk as WAL | No message is needed, but a healthy cluster would write new blocks, whose flushes take 5 operations instead of 2 |

The kept WAL has that cost during an outage. An erasure behaves as before, and ignores a follower after 30 s of silence: with the first version it waited 10 minutes, and then paused for ten times as long.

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

With a mean delay of 8 ms, the committed test failed at six of six seeds before these changes, once with leaderships of 0, 0 and 8 and eight snapshots, and passes at all six.
None of this has run on separate machines.
