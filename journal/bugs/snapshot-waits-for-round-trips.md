# A snapshot waited for its link window, and for each read of its keys

Found by models: the first on 12 noisy machines, the second in a refill beside moves on kernel-throttled disks. Both causes are **fixed.**

## An urgent snapshot on a link with jitter

**Symptom.** A snapshot of 50 MB that a quorum waited for took 11 s.

**Cause.** Its pages were spare bytes of the [link window](../link-priority.md), which starts from 16 KiB after an outage, and stays small if the jitter is new.

**Fix.** While a group has no current quorum, its leader sends those pages outside the window, like a quorum's entries.

Simulated outages for 100 MB, in seconds, with links of 200 MB/s and a mean jitter of 4 ms in each direction. Each is one run:

| Groups | Round trip, ms | Replay | Snapshot before | Snapshot now |
|---|---|---|---|---|
| 1 | 6 | 0.5 | 5.5 | 1.9 |
| 1 | 15 | 0.6 | 5.9 | 3.3 |
| 8 | 6 | 0.5 | 4.1 | 1.5 |
| 8 | 15 | 0.8 | 5.2 | 2.9 |

**Cost.** On a saturated link, those pages delay other groups' appends. Each copy has one page in flight. On a slow link they also [timed out](urgent-pages-time-out-in-their-queue.md).

**Test.** `TestSnapshotThatAQuorumWaitsForIsNotLimitedByTheLinkWindow`.

**What remains.** A group's copy fetches 1 MiB in each round trip. Urgent replays of 15 to 25 MB/s did not repeat with jitter, nor with reads of 2 ms.
With reads of 10 ms, their four reads in flight give about 40 MB/s. More would queue before the flushes of slow disks, so that was left.

## Keys on a congested disk

**Symptom.** In a refill of 600 logs for each group, the keys of two groups took 30 and 34 s, and those of two others 2 s.

**Cause.** A batch of keys read its runs one after another. Each read waited for about 100 ms at a source whose operations were used up, so 55 of them took 5.5 s.
After 10 s the fetch fails, and each log takes its own.

**Fix.** A batch submits eight reads at a time, which the I/O scheduler's window then limits.

**Test.** `TestExportBatchReadsSeveralRunsAtATime`.

**What remains.** The whole refill of about 300 MB took 38 and 39 s, against 32 and 42 s before, so no gain was shown. Before, the records took 8 to 29 s, at sources whose operations were used up.
