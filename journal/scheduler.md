# The scheduler, and who is within their share

[shares.md](shares.md) has the design that replaced this one.

## Problem

A tenant is within its share up to its weighted max-min share of a capacity that nobody knows. The busiest payer sends 5.6 MB/s, 65 times its guaranteed rate, and must still
never wait for a window. A flooder at a tenth of that rate must.

## Bands against one queue

Commit 07bb606 has all three; the figures are from 9492abe. Shortened workloads (9 s scored), real disk, on a host that stole up to 7% of the CPU time during the `flood.yaml` runs.

| `flood.yaml` | Payments p99 ms | Worst tenant | Imports MB/s | Light / heavy flood MB/s |
|---|---|---|---|---|
| **Bands, fair queues inside** | 21.9; 20.2 | 30.8; 28.9 | 69; 95 | 27 / 83; 54 / 165 |
| One flat fair queue | 25.9 | 148.5 | 0.9 | 43 / 125 |
| FIFO | refused (median 737) | refused | 58 | 63 / 74 |

Without floods (`imports.yaml`) the flat queue is as good as bands: 13.2 against 13.0 ms. With them, the busiest payers wait for the window behind the flooders, and the few
active uploads get the share of a few tenants among 256, which is starvation. FIFO loses both latency and the weights.

## Deciding the band

| Rule | Result |
|---|---|
| Only `guaranteed_rate` is in-share | Not built: the average payer of `hollowmere.yaml` is already above it |
| Water-filling over a configured capacity | Not built: the shared disk needs a capacity under 33 MB/s per node for floods, and over 43 MB/s for the full load with a zone down |
| 1. Anyone is in-share until the oldest uncommitted entry is 7 ms late or 384 KiB is uncommitted | **Collapsed.** When a zone turned slow at 300,000/s, the remaining leaders' load rose 1.5 times and stayed over the limit. Heavy tenants fell into a band whose window was at its floor: median 187 ms and refusals to the end of the run. `flood.yaml`: p99 26.6, worst tenant 158 |
| 2. Overload is a *standing* queue: every commit late for 100 ms. The byte limit is 4 times the usual value. A tenant's established rate carries it through short congestion | Median 6.0 ms in the same run. `flood.yaml`: p99 13.4, worst tenant 18.3, with three times the flood goodput (the proposal interval changed too, and the host differed) |
| 3. As 2, and a tenant that was just backlogged stays over-share while the band is contended and it gets at least 0.7 of the fair rate | See below |

The lesson of rule 1: a single late commit is usually noise from the disk or the CPU, and throttling does not cure it. It only lowers throughput, which the controller then reads as confirmation.

Rule 2 failed on a new workload, `hostile-clients.yaml`: 400 tenants with four writes in flight each. Their queues empty so often that they are never backlogged for long, and the
virtual time jumps to whichever one is, which gives all the others new room. They stayed in-share, with 1.6 MB outstanding, and the payers' p99 was 29 to 30 ms. With rule 3 it is
12 to 13 ms after an onset of about 2 s at 22 to 24 ms (one run each, busy host).

## Surges and hot tenants

ff9acae and 70f6079 have each rule behind a setting. "Model" is the scheduler's deterministic test model, with only that rule switched; its latencies are maxima. Other figures are single runs on real processes.
On real processes, the hot tenant's two problems were seen only in the run with a surge from half the limit, which was not kept. The model shows them without it.

| Problem | Rule | Without | With |
|---|---|---|---|
| 200 floods start together, each with a burst of 32 KiB | 8 KiB and no debt during a surge | Model 23 ms, and 40 with writes of 60 KB | 10 and 8 |
| 400 closed loops refilled the queue whenever it fell under the limit, and those samples raised the limit to 2.9 MB. Nothing was throttled, at a p99 of 24 to 35 ms | The share is enforced for 100 ms more | With both rules off, the first second had 55 to 58 ms for the floods and 21 to 23 for the closed loops | 20 to 22, and 16 to 17 |
| A new leader knew no rates. It estimated a hot tenant's drain time from its guaranteed rate, which allows about 90 KB of queue. The SDK holds a refused tenant's appends, and sends them as the next burst | No estimate for 50 ms, then one that corrects the average's start from 0 | Model: 426 ms estimated for a backlog of 26 | Within 1.5 times |
| A tenant with 16 MB/s stayed in the over-share band for 6 s on a healthy node, since the floor carries less | Followers measure rates, and a new leader inherits them | Model 403 ms | 8.2 |
| | A newly backlogged tenant keeps its rate in-share | 285 | 8.2 |
| | It is held over-share only if most of its recent writes were | 224 | 8.2 |
| **A flood that adds 150 writes in flight each second was never throttled**, because the baseline rose with its queue | Under load, the baseline of overload rises only after 5 s of throttling | Model: 62 ms after 50 s, and rising | A peak of 35 ms, then 6 |
| A small over-share write waited for a 60 KB write of every flood | Finish tags instead of start tags | Worst tenant 30.2 ms | 25.5 |

Not kept:

- **A surge from half the limit.** It gained nothing at the floods' start. On a host with 20% steal time, a run with it and without the hot tenant rules refused 33,330 payments.
- **Enforcing the share whenever the standing allowance is in use.** It kept the queue from ever counting as standing, so the model stayed at 14 to 16 ms instead of 6.
- **Unbounded finish tags.** An upload of 16 MiB waited for 1,272 MiB of others, and so did a small one after a canceled large one. A tag now counts at most 64 KiB.
- **Inheritance for every tenant.** Ten floods then raised a payer's latency from 6.9 to 20.4 ms in the model. A tenant near a neighbor's fair rate inherits nothing.
- **No debt for any tenant.** An in-share write of 30 KB took 50 ms instead of 23. That remains for a tenant that sends less than one such write a second.

Known costs: after a lasting rise of the path's delay under load, the baseline of overload stays too low, and only the allowance covers it. An idle group's rates do not decay. A full queue gets a hint of 5 ms in its first 50 ms.

## A flood's refusals filled the event loop

When a group changed its leader under a flood that ignores `retry_after`, payments had a p99 of up to 180 ms. The guess was the redirected backlog. A trace showed that the transfer itself took 20 ms, and that the delay began
400 to 650 ms later: the flood's queue at the new leader was full, each refusal came back at once, and the read penalty starts only after a second. The loop's batches grew from 8 to 73 ms, because a stream could have 96 MiB waiting for it.

A stream may now have 256 appends waiting, so the loop serves streams in turn. The payments and flood of `hostile-clients.yaml`, with a transfer in each of eight seconds, in alternating runs with tracing:

| Build | Highest p99 of a second, ms | Flood, appends/s | Steal time |
|---|---|---|---|
| c36940f | 218.1, 135.2, 101.9 | 34,000, 44,000, 40,000 | 7.3, 3.0, 2.4% |
| **e7051a3** | 14.9, 13.6, 14.5 | 44,000, 56,000, 53,000 | 4.3, 1.4, 1.0% |

e7051a3 also has the [page fault change](wal.md#faults-of-huge-pages). With the limit alone, two earlier runs had 39.2 and 34.0 ms, the second at 15% steal time, after 212.0 without it. No other limit than 256 was tried.
A tick that expires a flood's queue still takes up to 10 ms.

## Still open

- `distant-zones.yaml` (4 ms disks, 3 ms between zones, floods, imports and a slow zone) gave 21.6 ms. The target does not shrink when the baseline already uses most of 20 ms.
