# From 60% of the disks' bandwidth, a restarted node copied snapshots without end

Found by a model that tested real processes on modelled disks. **Fixed.** The selector below was the first fix. [Out-of-order entries](../out-of-order-catch-up.md) have replaced it, and also cover disks that lack both bandwidth and operations.

**Symptom.** Three nodes have 16 groups, disks of 100 MB/s, 8,500 appends/s of 8 KB and a retention of 10 s. One is down for 10 s. 150 s after its restart it is not ready, and has copied 83 snapshots.

**Cause.** A leader's disk had 30 MB/s left, of which 23 reached the follower, and its groups wrote 35. A pass for all of them ends only if it outruns all their logs together.
Each group's lag therefore grew until it got a snapshot. Several were copied at once, and a group that had installed one waited behind the longer replays until it needed the next.

**Fix.** A group that has caught up needs no more reads. Replays that take turns end after `lag × (exp(append rate / send rate) − 1)`, at any send rate above that of one group.

| Change | Catch-up, s |
|---|---|
| `strategySelector` measures three ways to read, and uses the one that it expects to end first: the pass, the pass with its gaps, and one group after another. No snapshot replaces a replay that waits for the disk | 104 |
| While the replays take turns, the peer also gets one snapshot at a time, and a group at most one. That is less than its replay if the retention is short | 58, and 72 in a later run |

The limit is 17 s: the missing 1 GB at the 60 MB/s that both sources have left. The selector starts only once a catch-up waits for the disk, and tries a strategy only if the best known one would take over 10 s.

In simulated time, with 12 groups, disks of 20 MB/s, a retention of 2 s and an outage of 12 s:

| Load, MB/s | The first change, s | Both, s |
|---|---|---|
| 10 | 12.8 | 9.3 |
| 12 | 27.5 | 11.3 |
| 13.5 | 52.3 | 17.8 |

**Wrong guess.** The first selector knew only the pass and serial replays. With 150 reads a second, it turned a catch-up of 9 s into one without end: each group that left the pass made the entries of the others more
scattered, until the pass lost ground too. A pass that reads the gaps advances at the same speed whatever its members, so a trial can no longer cause that.

**Cost.** A trial takes 1 s in each 20 s. The WAL for the groups that wait is kept longer, within the same quarter of the free space.

**What the selector left.**

- Appends within their shares never give way. A disk that lacks both the operations for one group's entries and the bandwidth to read its whole WAL as fast as it grows never ends a catch-up.
  `TestCatchUpGainsOnDisksThatLackBandwidthAndOperations` was the expected failure.
- Only a group's leader is a source, and the balancer does not move lagging groups to the disk that has room.
- A record of 8 KB takes a read of 12 KB, and the rate enters the exponent.

**Tests.** `TestCatchUpEndsOnDisksThatPaymentsMostlyUse` and `TestCatchUpReadsTheGapsBetweenEntriesOnDisksThatLackOperations`. Without the selector, neither catch-up had ended at its timeout.
