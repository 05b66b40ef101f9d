# Credits: the window

The ledger remains. [shares.md](shares.md) has the controller that replaced this one.

## Problem

Whatever is already in a socket, the Raft log or a flush is ahead of the next payment. Imports and floods must use the spare capacity of a disk
without building that queue, on disks and round trips that are not known in advance.

## Design

Outstanding cost is the difference between two cumulative sums at log positions, within one term. There is no balance to return, so a leader change has nothing
to leak. Each leader keeps an AIMD window for each disk, driven by the delay from proposal to durable acknowledgment.

The starting design had the *disk* size one window and divide it among its leaders, and each leader add a second controller for the network. The leader's delay already
contains the disk's, so the two would fight unless one subtracted the other. One controller at the leader replaced both; the disk only reports the total backlogged weight,
which scales each leader's increase. The two-controller version was not built.

In-share writes do not debit the window. They would make the windows of leaders with different point loads unequal, and they already show in the delay.

## Options measured

Commit 07bb606 has each option behind an environment variable, and `scripts/experiment`; the figures are from 9492abe, with a target of 3.5 to 4.5 ms. Three nodes, one importer without
pause, 4,700 payments/s, modelled disks, 6 s scored, four clusters side by side on 32 cores. Each cell is the payments' p99 in ms and the imports' MB/s, for each run.

| Window | 0.2 ms, 125 MB/s | 4 ms, 1,000 MB/s, 3 ms between zones |
|---|---|---|
| None (`--admission none`) | 134 at 115 | 23.3 at 436 |
| Fixed 128 KiB | 6.8 at 38; 5.3 at 45 | 15.6 at 8; 14.3 at 11 |
| Fixed 1 MiB | 14.6 at 87; 14.6 at 84 | 16.5 at 90; 16.3 at 90 |
| **Delay target** | 10.7 at 92; 10.2 at 95 | 18.9 at 412; 18.0 at 452 |
| Delay target, credit returned at commit | 10.4 at 94 | 17.7 at 432 |

No fixed size suits both: 128 KiB starves the distant cluster 40-fold, and 1 MiB is worse than the target in both latency and throughput on the small disk.

On `imports.yaml` (shortened, real disk) the offered load is below capacity and the choice hardly matters: p99 13.0 with the target, 14.1 with 128 KiB, 13.1 with 1 MiB.

Returning credit at commit, instead of at each replica's durable index, measured the same, also on `flood.yaml` (20.6 against 20.2). These workloads have three equal
disks per group, where the two coincide. It was dropped on reasoning, not on a number: it lets elastic work flood the third disk, which another group's majority may need.

### The target

`hollowmere-modelled.yaml`, shortened, one run each unless two are shown. It needs p99 under 20 ms *and* 380 MB/s.

| Allowance above the baseline | p99 ms | Imports MB/s | Host |
|---|---|---|---|
| Fixed 256 KiB window | 15.5 | 326 | quiet |
| 2.5 ms | 17.5 | 224 | 2% of CPU time stolen |
| 3.2 ms | 18.2 | 374 | 1.3% stolen |
| 3.5 to 4.5 ms | 19.3, 19.2 | 452, 453 | quiet |
| 3.5 to 4.5 ms | 27.0 | 261 | 9% stolen |

The default was then 3 to 4 ms. There is little room on either side, because payments alone already take about 9 ms at the median there. Stolen CPU time looks like queueing, so
imports slow down on a noisy host although the disks are free.

## Wrong guesses

- **The baseline can follow the lowest delay of samples taken at the window's floor.** With several leaders on a disk, one leader's floor is another's queue. Baselines
  climbed from 2.3 to 4.2 ms within 20 s, and windows passed 1 MiB. A baseline now rises only in a period with little load, or by more than a window at its target could cause.
- **Twice the measured jitter is a safe allowance.** It cured a real problem ([scale.md](scale.md)), but other leaders' queues look like jitter too, and delays reached 8 to 15 ms. It is capped.
- **A constant floor is enough for the over-share band.** After a stall it drained 96 KiB per round trip, less than the heavy tenants kept sending, so they stayed throttled.
  The floor now follows the usual in-share load.

## Pacing within the window

With imports at 60% of the bytes, `hollowmere-modelled.yaml` had a p99 of 20.9 ms, against 12.9 without them. The longest flush of a typical 100 ms was 6.8 ms, against 2.8: a window that
opens releases all its chunks in one round, and the mean delay that controls it does not see the burst. Bulk work is now also paced at 1.1 windows per round trip. Shortened runs, one each; 2167cfb has the settings.

| Pacing | Allowance, ms | Increase, KiB | p99 | Imports, MB/s | Longest flush of a typical 100 ms |
|---|---|---|---|---|---|
| no | 3 to 4 | 48 | 20.0 | 452 | 6.7 |
| yes | 3 to 4 | 48 | 19.7 | 447 | 5.6 |
| no | 2.5 to 3 | 48 | 17.3 | 394 | 5.2 |
| **yes** | **2.5 to 3** | **24** | 17.5 | 472 | 4.9 |
| yes | 2 to 2.5 | 24 | 16.0 | 363 | 4.3 |
| yes | 2.5 to 3 | 12 | 18.9 | 248 | 4.8 |

The chosen row's first full-length run had 20.7 ms and 286 MB/s, with more CPU in use: delay from a busy host still counts as queueing.

## When throttling cures nothing

A step in the commit delay, from a lost replica, a slower device or a busy host, looked like overload. The busy tenants moved to the over-share band, whose floor followed the *in-share* bytes in flight,
which then decayed to zero. On one host 300,000/s fell to 150,000/s with the disk half idle. [scale.md](scale.md) has the same collapse on separate machines, and the measurements of the first two changes.

- A standing queue must exceed a further allowance. An allowance that always applies was measured; the kept one applies only for 5 s after a replica was out or slow, or a window was at its floor
  with a backlog, because otherwise a slowly growing overload could settle at over 20 ms. That restriction is reasoned, not measured.
- The over-share floor needs room on a majority only.
- The floor keeps the recent in-share *rate*, which decays over 5 s, at up to 24 ms in flight. In the scheduler's model, 40 MB/s of payments and a step from 3 to 10 ms per flush gave a longest wait of 2,298 ms before and 288 ms after.

Beyond 24 ms the throughput still falls in proportion.

## A stalled leader under fast imports

In `bursts.yaml`, with 900 MB/s of imports, a stalled fsync gave one second with a p99 of 121 ms, or 1,004 refusals. The leader's WAL reached its backlog limit of 144 MiB within 0.3 s, which stops its proposals,
and the handoff began only at 0.5 s. It now hands off, and holds bulk work at the floor, from 48 MiB. The worst window went from 270 and 56 ms to 15.4.

## Headroom on a disk that stalls

`flood.yaml` on the real disk had a p99 of 16 to 19 ms, but 22 to 25 for its worst tenant. The smallest tenants have 600 samples, so passing needs about 99.8% of all payments under 20 ms.
The device slows down for 20 ms every 1.07 s ([wal.md](wal.md)), and the queue that this leaves depends on how full it runs. The mean delay does not see that.

A lower target barely helped, because the windows were already at their floors: 12 leaders with 96 KiB of floods and a chunk each. One full run of each; 81af304 has the fixed scale.

| Setting | p99 | Worst tenant | Floods per second | Imports, MB/s | Device, MB/s |
|---|---|---|---|---|---|
| Allowance 2.5 to 3 ms | 18.9 | 25.1 | 155,000 | 98 | 1,016 |
| 1.5 to 1.75 ms | 17.7 | 23.6 | 141,000 | 101 | 972 |
| Floor times 0.6; allowance and bulk pacing times 0.36 | 12.3 | 16.8 | 111,000 | 88 | 868 |
| Headroom from the stall rate: floor and allowance times (1 - headroom), decay 0.02/s; mean headroom 0.23 | 20.7 | 32.5 | 134,000 | 98 | 965 |

The last run had ten windows of 11 to 17 ms, and two in which the whole device stalled for 50 to 65 ms. A fixed scale would waste a quarter of a good disk, so each disk derives a headroom
from how often its flushes stall, and sends it in its status. The kept version decays at 0.01/s and squares the factor for the allowance, to get near the third row.
[first-release-figures.md](first-release-figures.md) has its runs.

Headroom first applied to bulk work too. `imports.yaml` passed with it (p99 10.6, 169 MB/s, mean headroom 0.25), but on modelled disks a node's own pauses count as stalls, and one run imported only 242 MB/s with a headroom of 0.13.
It now applies only while the over-share band has work.

What counts as a stall took four attempts. On the narrow modelled disks of `failover.yaml`, ordinary long flushes built headroom, which cost the closed loops a quarter of their rate and lowered their recovery ratio (0.95 is required).

| A stall is 10 ms above the baseline, and | `failover`: closed loops per second before the faults; ratio after | `flood`: p99; worst tenant |
|---|---|---|
| No headroom (04f4a92) | 140,000 to 155,000; 0.962, 0.985, 0.975 | See the first row above |
| 3 times the baseline (8a973ee) | 111,000; 0.949, 0.958 | 11.0, 13.0; 15.7, 18.2 |
| 5 times the recent mean | 128,000; 0.930 | Not run |
| 8 times the recent mean (513680c) | 132,000 to 152,000; 1.013, 0.946, 0.946 | 22.5, 15.6, 15.8; 77.8, 22.5, 20.9 |

No threshold on time alone separates the two. A narrow disk's long flush moves many bytes, and a stalled device's moves few. **The kept signal** subtracts the time that the flush's bytes, and those of
background jobs, take at the WAL's recent write rate. In one run each, `flood.yaml` then had a headroom of 0.15 to 0.39 and a worst tenant of 18.6 ms, against 27.5 on 513680c. `failover.yaml` had 0 to 0.25 on three sampled nodes and a ratio of 1.092, but failed with a p99 of 20.4 ms.
The price is the floods' rate: 116,000/s against 179,000/s.

8a973ee also lowered the background budget's delay target by the headroom. In its one finished run of `slow-disk.yaml`, on a noisy host, the refill had not ended when the next zone turned slow, and 30,442 payments were refused.
The cause was not established, and that part was removed since it had no measured gain.

## A leader that starved beside its neighbors

In `hostile-clients.yaml`, 400 closed loops of 4 sometimes gave the payments a p99 of 230 to 440 ms for seconds, in three runs of five, although two of those passed on their overall p99.
With the closed loops running for 20 s, the payments' p99 reached 1 s, with refusals, in three runs of three.

The explanation that the fix confirmed, without a trace: the three leaders share three disks. On one, the closed loops stay in-share, and cause a delay above the windows' target but below that of a standing queue.
Another has a backlog, so that delay holds its windows at their floor. Its fair rate then falls below the rate of its busiest payer, while the first leader's tenants get several times as much.
Weighted fairness held within each node, and among the windows, but not between one node's in-share band and another's backlog.

A node with a backlog of 300 ms now publishes its fair rate, and its neighbors move tenants above twice that rate, and above their guaranteed rate, to the over-share band. A wrong signal costs little, since a healthy node serves that band at once.

| Three alternating runs, closed loops from 10 s to 30 s | Payments' p99 | Closed loops per second | Their p99 |
|---|---|---|---|
| Before | refused, refused, refused | 73,000 to 75,000 | 133 to 136 |
| After | 14.1, 13.8, 12.1 | 55,000 to 57,000 | 49 |

The closed loops lose a quarter of their throughput, because all of them now obey the delay target.

Some runs before the change instead had a steady 26 to 35 ms, apparently with no node throttling. A standing allowance limited to 12 ms after a surge in load was built for that (6f8f35b, and in the runs above).
It changed neither the scheduler's model nor three further pairs of runs (12.7, 14.1, 13.0 with it; 12.2, 13.8, 12.7 without), in which that state never appeared. It was removed, so that state is not known to be cured.

## Two smaller cases

- **A delay that rises at the usual load** now gets the standing allowance before anything is throttled. In the model, a step from 3 to 9.5 ms per flush on three healthy replicas gave a longest latency of 220 ms, and now under 20.
- **A lone `Writer`** had a third of the throughput that it had without admission. Only the head of an `after_key` chain is queued, and each change of band ended its turn until the next round.
  A round now repeats while the in-share band has work. 20,000 appends of 1 KB on the real disk went from 66 and 67 MB/s to 119 and 133.

## After the change for neighbors

Single runs on 32 cores. Just before it (3a25b0b), `hostile-clients.yaml` passed with a worst window of 18.0 ms, though with a worst tenant of 252, and `bursts.yaml` with 14.3.
On 513680c both failed, with worst windows of 26.6 and 22.5. The code and the host were not separated.

## Slowness that nothing flagged

A trace of every payment over 17 ms, with its band and the scheduler's state (70f6079), found these two cases, and those in [scheduler.md](scheduler.md#surges-and-hot-tenants).

**`bursts.yaml`.** The slow threshold grows with a flush's bytes, so a disk with 30 ms per fsync lost its flag once it had a backlog. It stayed 900 ms behind, at the limit of 144 MiB that stops proposals,
and kept two leaderships for the whole fault. Their payments waited 16 ms. The handoff at 48 MiB no longer needs the flag. The worst tenant went from 29.7 to 11.4 ms, in one run each that also differ in the surge rules.

**A zone with 12 ms per fsync** is under the threshold, so its windows stayed at the floor until the baseline had followed, 5 s at a time. Unlimited imports fell from about 500 MB/s to 35.
A window now adopts a step of 5 ms that lasts 300 ms: about 400 MB/s in one run, and 21.6 against 2.6 MB/s in the scheduler's model. The payments' p99 in those seconds rose from 10 to 16 ms.
Lowering the threshold was not tried, since the real disk exceeds 10 ms every second.

## Why capacity did not return in `failover.yaml`

One run had a recovery ratio of 0.834. Leader balance, key merges and headroom were suspected. A traced run had 0.921, with a steal time of 1% in the first window and 6% in the second.
The probe's windows are at their floor, so its rate is 96 KiB for each round trip, and any delay of the host lowers it in proportion. `fairlog bench` now reports the steal time.

A floor that is a rate, 18 MB/s at up to 9 ms, was built against that (70f6079). In a run without faults, 32 threads that are busy 40% of the time started halfway:

| Floor | Probe per second, before; after | Ratio | Payments' p99 in each second before |
|---|---|---|---|
| **96 KiB** | 168,000; 124,000 | 0.74 | Mostly 12 to 14 |
| A rate | 169,000; 135,000 | 0.80 | Mostly 14 to 18 |

It does not reach 0.95, and it overfills a narrow disk. A leader cannot tell a busy host from its own overloaded processors, and then yielding is right.
