# The scheduler, and who is within their share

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

## Still open

- In the same workload, an open-loop flood that ignores retry-after on 125 MB/s disks raised the payers' p99 to 25 to 95 ms per second in one run, against 12 to 25 ms at the server. The generator
  was overloaded too, and flushes took up to 18 ms. The cause is not established.
- `distant-zones.yaml` (4 ms disks, 3 ms between zones, floods, imports and a slow zone) gave 21.6 ms. The target does not shrink when the baseline already uses most of 20 ms.
