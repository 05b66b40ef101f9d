# Payments miss the latency target on a slow disk (partly fixed)

**Found by** the simulator's latency scripts, which were then moved from 30 to 100 MB/s. A model that reviewed the tests restored the slower disk, and one that reviewed isolation showed that the miss lasted for as long as the floods.

## Cause

- The least size of a window is what a third of `point_capacity` needs at the baseline, and neither the mean delay nor a late commit could lower it. Three leaders thus kept twice the baseline queued on a disk of 30 MB/s.
- A probe let 16 KiB or one item of each band and leader through. Six items of 60 KB take 12 ms there, which became the baseline, raised the least size, and excused the late commits.

## Fix

`admission/window_floor.go` scales the least sizes once per probe. It lowers them if they set the load, the lowest delay of the round trips stayed above the probe's, and the mean was over 8 ms and 3 ms above it.
On a path where they have fallen, or whose probes take over 9 ms, floods and imports send nothing during a probe unless the path is idle.

The admission model's worst p99 of a second in ms, with 7.6 MB/s of payments on disks of 30 MB/s, from 4 s after the other load starts. `TestPaymentsStayFastBesideFloodsOnSlowDisks` has these cases.

| Flush | Other load | Before | Now, at most, over seeds 1 to 24 |
|---|---|---|---|
| 1 ms | Floods and imports | 84 | 16.7 |
| 1 ms | Floods of 60 KB; imports | 66; 26 | 18.8 |
| 3 ms | Floods and imports; floods of 60 KB | 51; 27 | 18.8 |
| 6 ms | Floods | 27 | 18.8 |

**Cost.** Floods and imports get 16 to 21 of the spare 22 MB/s there. Cleaner probes also lower the baseline of a noisy path: under jitter and steal time, imports get about 71 MB/s instead of 83.
The fix was not measured on a real device.

On real processes with modelled disks of 30 MB/s, beside 60 floods of 60 KB, three alternating runs gave a median p99 per second of 31, 30 and 28 ms before, and 17.8, 18.0 and 17.5 after. The floods lost 8%.

At 15 MB/s, a full probe took the floods' first queue for the path's delay. The least window then carried the unused in-share rate of 18 MB/s for each leader, which kept a queue of 300 to 900 ms at most seeds.
It now carries no more than the in-share band commits. `TestLeastWindowsKeepNoLongQueueOnAVerySlowDisk` shows it.

## Failed attempts

| Attempt | Result |
|---|---|
| Let each late commit with a standing queue take a tenth below the least size | A step in the network's delay looks the same until the next probe. Floods and imports then had 2 to 45 of 125 MB/s, 3 s later |
| Undo those cuts when the probe is as slow | Better after a step, but noise still left 25 MB/s |
| Lower the least size in the first second of a backlog too | Faster, but payers that fit a noisy path became a lasting backlog, and about 1,000 payments were refused in each quarter second |
| Hold floods in every probe | Imports on a healthy disk of 60 MB/s lost 13% |
| Scale the least sizes, and leave the probes as they were | 23 to 31 ms beside items of 60 KB |
| Cap the delay limit, or the late threshold at 17 ms, on a path that meets the target | 18 to 20 ms with flushes of 9 ms. But floods then get under half of a disk with flushes of 9.5 ms, which `TestDelayThatThrottlingDoesNotCureDoesNotIdleTheDisks` forbids |

## What remains

| Case | p99, ms | Cause |
|---|---|---|
| The first 3 s of floods at 30 MB/s | 20 to 47, and 160 when 1,000 tenants start together | The least sizes need several probes. The in-share band keeps a third of `point_capacity`; with 15 MB/s as that, the worst is about 25 |
| 15 MB/s | Mostly 22 to 27, and over 50 at some seeds | Not traced |
| 600 floods on those processes, whose guaranteed rates add up to 48 MB/s | About 4,000, with refusals, before and after | Not traced. The default `point_capacity` guarantees more than the disk has |
| Flushes of 9 ms or more | 21 to 28 | The last failed attempt |
| In the simulator at 30 MB/s, a leader that turns slow in the floods' first second, or a catch-up | 31 to 35 | Not traced |

**Expected to fail.** `TestPaymentsThatMeetTheTargetAloneMeetItBesideFloods`, and the cases of 30 MB/s in `TestPaymentsStayFastBesideASlowReplicaAFloodAndImports` and `TestNodeThatReturnsAfterMinutesCatchesUpBeforeItLeads`.
