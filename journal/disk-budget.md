# Pacing background I/O

## Problem

A capped volume is fast until its bucket is empty, and then serves nothing. At 3,000 IOPS in slices of 100 ms, where a write and its flush count as two, a probe that flushed
continuously stalled for 74 to 78 ms ten times a second. At 1,250 flushes/s it never did. A controller of the mean delay hardly sees that, and the WAL never slows down by itself.

## First design: two budgets

The pacer keeps a budget of bytes and one of operations, and for each learns the total rate above which flushes stall. Asking the operator for the volume's limits was rejected:
burst credits change them.

One node on a real capped disk, with the payments' p99 in ms. Steal time reached 22%.

| 15,000/s; operations are scarce | p99 |
|---|---|
| cd4b575 | 32.6, 84.0 (uncapped: 6.7) |
| Sorted runs, so the WAL reuses its blocks | 16.1 (5.5) |
| Also spacing flushes (6d3093d) | 7.2, 8.2 (4.6, 7.4) |
| a48d512 and 54eab55 | 9.5, 5.4, 14.2; the last had one unexplained second of 307 |

| 60,000/s on 100 MiB/s; there is no room for the sort | p99 |
|---|---|
| cd4b575, which does not sort | About 6; 11.6 |
| Sorted runs with only the delay budget | About 30 |
| A learned byte limit whose growth accelerates | 17.2, with two bad seconds in every 11 |
| A limit that grows by 1% a second (a48d512) | 9.0, 28.5 |
| The same, restored at once if stalls double without it (54eab55) | 8.4, 8.4, 5.3, 8.2 |

A limit is dropped when it does not reduce the stalls. In the run of 28.5 ms, host noise probably caused that, for 40 s.

## The byte limit slowed catch-up

On a quiet host, f5cb062 twice failed to catch up in `tail-catch-up-iops` (p99 13.0 and 8.6 ms). One noisy second had set a limit of about 200 MB/s on a disk of 500.
Counting held buffers had also let a brief view empty the WAL's cache, which skipped sorts. Since a2c2fa7 reads obey the limit only after stalls in two consecutive seconds.
On a loaded host it then caught up once in 6.9 s (p99 35.6), and **once not at all** (24.6). The capped disk was not measured again.

## Rates were the wrong quantity

Traces of f2603d5, once a second, on 8-core virtual machines:

- In `refill`, the receiver's byte budget fell to 11 to 36 MB/s on a disk of 400 and stayed there for 19 s. The delay came from the processors, so a lower rate did not lower it.
- In `tail-catch-up-iops`, the learned limit of operations fell by a tenth in each second, to 993 of 3,000. Reads got 40 MB/s.

Any delay drives a rate to its floor, and no constant floor suits all disks. A bound on the device's queue has neither fault: it limits directly what a flush waits for, and at one
operation the rate is still a good part of the device's own. c3274fc replaces the two budgets by that window. The steps after it, each from a trace:

| Observation | Change |
|---|---|
| With one job, a receiver wrote 140 MB/s: half of a job's time is not in the queue | The window is at least what the disk has lately transferred in half the delay target (Little's law) |
| Sorts made 700 reads a second. Readers pinned the whole cache, and when a sort ended, eviction freed nothing and so went on to the end | Held bytes evict only buffers that nobody holds. A run that lacks over 1,024 entries is not sorted from memory |
| On new blocks a flush costs 5 operations, so the WAL took 2,150 of 3,000 | While jobs wait for a full window, only large flushes overlap: about 300 a second instead of 440 |
| Under steal time the sort stayed at its floor, which did not help, and made reads and the WAL dearer | The tolerated delay grows with that of the handoffs between threads, which the disk has no part in. The sort then kept up on 8 busy cores |
| Twelve nodes reached the end of a run together, and sorted at twice the write rate | A lone sort runs at 1.25 times that rate |

The gains were not measured one by one: the machines had up to 32% steal time. Together, once each on a quiet 32-core machine:

| Workload | Before | After |
|---|---|---|
| `tail-catch-up-iops` | No catch-up | 4.4 s; p99 9.5 ms, worst window 11.1 |
| `refill` | Not finished; worst window 71.7 ms | 24.4 s; p99 9.5 ms, worst window 11.7 |

## Recognizing a token bucket

A window cannot prevent the stalls of a bucket that is refilled in slices, so the learned limits stay. They now need five equal periods between stalls, which random stalls
hardly produce. The usage between those stalls is the bucket's rate.

| Wrong guess | What happened | Change |
|---|---|---|
| Only a bucket is periodic | So is the window's own sawtooth on a deterministic queue | Stalls count only at a window of 1 or less |
| The two controllers are independent | The window ended each series after 3 or 4 stalls, and then started the next | It is held during a series |
| One stall should at most halve the window | It then found the empty bucket twice a second: p99 26.5 ms | The rest of a long stall's penalty suspends growth |
| The mean size of an operation shows which bucket is empty | It blamed bytes at 72 MB/s, on a disk of 131 | A limit that does not shorten the stalls is undone |

One node on a real disk with 3,000 IOPS and 125 MiB/s, for 60 s. The cells are the payments' p99 and worst window, in ms.

| Load | Result | Most steal time |
|---|---|---|
| 15,000/s | Worst window 13.8 | 15% |
| 60,000/s, before the last change; the sort kept only 8 MB/s | 4.2; 6.0 | 0% |
| 60,000/s | **20.2; 34.3** and **41.2; 83.5** | 8% and 24% |

## Open

- Other stalls break a series, so under steal time a bucket is recognized late: after about 20 s in the last run.
- A flood takes the room that the sort gives up, because both aim at about the same delay. Everybody's records then stay unsorted until it ends.
- The pacer still has about fifteen numbers.
