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

## One budget from declared limits

Neither controller knows of floods, and floods know of no limit. On kernel-throttled disks of 125 MiB/s and 3,000 IOPS they took the payments' p99 from 3 to 76 ms.
So asking for the limits, rejected above, became an option: they only add a bound.

| Decision | Alternative | Reason |
|---|---|---|
| Leaders report their elastic rate, and the disk subtracts it from the WAL's | Marking elastic entries | No format changes, and the feedback also corrects the difference between cost and bytes |
| A priority claims its usage, and half of the budget while it waits | A factor of two for retained bytes | One rule covers sorts, catch-up and checkpoints. Usage alone fails: any grant is then a fixed point |
| A wait counts only for the resource that is in debt | For both | Checkpoints that waited for operations cut the grant from 100 to 41 MB/s |
| Flushes keep 2/3 of the operations | 0.85; 0.8 | 0.85 left none for the transfers. That and the previous row together raised the neighbors from 61 to 66 MB/s. 0.8 measured the same as 2/3 |
| The disk gives imports their quarter | Each leader does | Three importers on two of three leaders would get a sixth |
| A sort that the older controllers slow counts as waiting | | In 2 of 600 modelled FIFO disks a wrongly learned limit halved the sort, and floods took its part |

Three nodes and the generator shared six cores of a busy host, under `scripts/throttled-bench` with both limits declared. Latencies are the payments' p99 in ms.

| Load | Alone | Beside floods | Worst tenant | The neighbors' MB/s |
|---|---|---|---|---|
| `flood-alternating.yaml`, undeclared, with other load on the cores | 11.0 | 34.6 | 44.5 | 78 |
| The same, declared, before the third and fourth row above | 14.4, 6.1, 5.0 | 27.4, 19.7, 10.1 | 37, 28, 16 | 57, 61, 61 |
| The same, after them | 6.1, 5.8 | 8.8, 10.2 | 12.5, 14.4 | 66, 72 |
| `isolation.yaml`, 8 pairs; it passes | 3.6 to 6.2 | 9.3; pairs 5.9 to 10.8 | 13.2 | 66, of which 28% imports |
| `quick,depth-32`; weights of 3:1 gave 3.0 | | 7.6 | 9.6 | 69 |
| `quick,slow-zone` | | 10.6 | 13.6 | 68 |
| `retained`, 2 pairs; 7.4 bytes written for each payload byte | | 8.3 | 12.6 | 25 |
| `degraded-disk`, 2 pairs | | **72.7** | 82 | 39 |

The target of 8 ms with 70 MB/s is missed. Flushes had a p99 of 2 to 4 ms, so the rest is their spacing and the processors. Spacing costs the payments alone
about 1 to 2 ms: undeclared runs had 4.1 and 4.2. The cost of five operations is too high for this test's ext4, which has no journal.
The delay windows of admission often stayed below the grant, and the first second of a flood had 15 to 29 ms.

**Review by another model.** Three nodes had the lowest limits (1 MB/s, 100 IOPS), the highest (15 EiB/s, 2^64-1 IOPS), or one of each beside c141ecf. Appends of 3 MB, also with a dead node, and a refill finished each time: within 8 s and 12 s at the lowest limits. A leader of c141ecf ignores grants, so the node with 1 MB/s then wrote 3.9 MB/s. Not tried: a sustained flood, a paused node, checkpoints of a large state, and a disk that really has these limits.

## Replacing the two controllers: not merged

The aim was to delete `window.go` and `token_bucket.go`, and to correct the budget by late flushes. The commits, up to 5edb5bc2, are in the history but not in the tree. Each design ran on modelled FIFO and token-bucket disks.
Rates are parts of what the payments leave. "Noise" is a stall of 10 ms on average, every 300 ms.

| Design | Result |
|---|---|
| One rate with additive increase and multiplicative decrease (a29e5664) | Catch-up on a FIFO disk had up to 28 ms, and under noise 0.02 to 0.75 |
| With a bound on the queue: what the disk transfers in 2 ms | 3.5 ms at the full rate. **That bound needs no controller**, and can replace the window |
| Multiplicative increase of 50% a second | Jobs were good everywhere, but floods had 33 ms, since a grant acts 200 ms late |
| 85% of the rate delivered during any 250 ms of late flushes (7c11c169) | Floods had 14 to 18 ms. A stall every 100 ms drove catch-up to 0.03 |
| Only during evenly spaced late flushes (9b7cc5e5) | 0.8 under those stalls |
| The cost is the larger of bytes and 32 KiB per operation, not their sum (d6b1274d) | With the sum, a change in the number of flushes had halved a refill's limit |
| Growth pauses after a late flush, and six measurements in a row remove the limit (5edb5bc2) | Floods had 10 ms on buckets and 13 on queues, also after a loss of 60% |

The simulator then showed that a measured limit needs a floor: on disks of 5 MB/s, or with syncs of 400 ms, moves and drains did not end.

On real processes, with modelled disks and the load scaled to six cores, the last design was **not as good as the controllers**. Each cell has every run, of successive versions for the new design.

| Load | The controllers | The measured budget |
|---|---|---|
| `tail-catch-up-iops` at 0.4: p99; catch-up | 14.7; 1.5 s | 10.6; 1.1 s |
| The same on token buckets of 200 MB/s: p99 | 14.5, 11.8, 14.0 | 10.8, **31.2, 19.7** |
| Its catch-up | **None in 17 s**, three times | 2.8, 3.9, 5.4 s |
| `refill` at 0.33 on 150 MB/s: p99 | 14.5, 11.8, 9.6 | 11.0, 9.9, 13.2, 11.6 |
| Its refill | 8.0, 9.6, 8.2 s | **12.6, 10.0, 15.5, 9.5 s** |
| `catch-up-readers` at 0.15: p99 | 14.2, 27.1, 18.7 | 14.8, 14.3, 20.0, 14.4 |
| Its readers' MB/s | 409, 258, 324 | 325, 341, 259, 352 |
| `flood-alternating.yaml`, kernel-throttled, undeclared: p99; worst tenant; MB/s | 34.6; 44.5; 78 | 16.8, 18.6; 29, 35; 67, 89 |

The traces show two causes. Under a limit, a flush is late after 4 ms and four of them make a series. Busy processors produce that, and took a limit from 193 to 38 MB/s in 7 s.
And a series can span time in which the disk was not saturated: a refilling node measured 60 MB/s on a disk of 150. The runs of 31.2 and 19.7 had 0.8 and 1.8 cores of other load, and those of 11.8 and 14.0 had 0.4 and 1.4.
Next to try: the highest rate of any interval in the series, and one threshold of 8 ms. The design also kept 12 named constants, and has some unnamed ratios.

## Open

[A calibration](disk-calibration.md) has since replaced the learned limits, and corrects the declared ones.

- A tail does not catch up on an undeclared token-bucket disk of 200 MB/s and 3,000 IOPS, in the run above.
- A leader that another disk limits leaves its part of the grant unused.
- Catch-up entries reach a follower's WAL without waiting for its budget. Directory syncs, segment allocation and small files are not charged.
- A flood takes the room that the sort gives up, because both aim at about the same delay. Everybody's records then stay unsorted until it ends.
- The pacer still has 32 named constants, with those of the calibration.
