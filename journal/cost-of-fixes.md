# What the fixes after 77f9a9b cost in speed

**Problem.** Several fixes add work to common paths: a read barrier before duplicates and refusals, token checks where a call takes effect, and credits that follow flushes.

**Method.** `fairlog bench workloads/NAME.yaml` on an otherwise idle machine with 32 AMD EPYC vCPUs. The release and the new code ran alternately, three times each. Each cell lists its three runs in order, and times are in ms.

| Workload | Figure | 77f9a9b | New | Commit |
|---|---|---|---|---|
| `hollowmere-modelled` | p99 | 30.8, 16.0, 17.0 | 15.9, 16.1, 15.3 | 6d369ef |
| | µs of CPU per write | 65.7, 62.6, 63.2 | 63.7, 63.6, 63.1 | |
| `hollowmere-modelled` | p99 | 48.9, 15.9, 14.3 | 16.8, 15.2, 17.8 | b3143e6 |
| | µs of CPU per write | Not recorded, 61.7, 61.0 | 62.0, 62.5, 62.8 | |
| | p99 of imports | Not recorded, 479, 379 | 12,648, 471, 655 | |
| | vCPUs' wait for the host, s | 238, 24, 3 | 112, 4, 37 | |
| `imports`, on a slow virtual disk | p99 | 305, 150, 258 | 118, 266, 285 | 6d369ef |
| | Refused payments | 0, 0, 0 | 0, 219, 0 | |
| | Imports, MB/s | 95, 139, 86 | 58, 79, 99 | |
| `failover` | Capacity afterwards, of that before | 1.02, 0.96, 0.90 | 1.01, 1.04, 1.19 | 1a95e4c |
| | Capacity before, 1,000/s | 154, 179, 177 | 142, 141, 135 | |
| | Capacity afterwards, 1,000/s | 156, 172, 159 | 143, 147, 160 | |
| | p99 | 17.7, 14.1, 14.8 | 16.3, 15.8, 16.9 | |
| `bursts`, on tmpfs | p99 | 172, 212, 146 | 80, 31, 46 | 1a95e4c |

**Conclusions.**

- The brief's load costs about the same processor time and latency, which follows the host's noise. At b3143e6 each version missed its limits in one run of three, the new one with 20.4 ms for the worst tenant and 22.9 ms for the worst window.
- Tenants above their share get less: about 20% before the failovers, and 8% afterwards. **So `failover` passes mostly because its first measurement has fallen,** not because its second has risen.
  At 3a5f18c it had 1.11, 0.89 and 0.99, and 1.15 without any fault, so the ratio also measures how fast admission probes for capacity.
- Both versions miss the limits of `imports` on that disk, and the new one gives imports less of it. Steal time reached 9% and 11% in two of the release's runs.
- `bursts` still misses its limit. On the virtual disk, 3a5f18c had 307, 236 and 408 against 293, 473 and 487, and 6.1 without the imports.
- `slow-disk` ran once at full scale, at 3a5f18c on the virtual disk: a p99 of 1,327 with 121,230 payments refused, and at most 832 MiB per node. `flood` had 483 there. Neither has a run of the release beside it.

Only `hollowmere-modelled` was measured after the changes to nearly full pools and long paths.

## Capacity after failovers

Two series of three alternating runs of `failover.yaml`, on 32 cores. The limits are a ratio of 0.95 and a p99 of 20 ms.

| Build | Ratio | Before, 1,000/s | Afterwards | p99, ms | Steal time before/afterwards, % |
|---|---|---|---|---|---|
| a20f767 | 0.756, 1.019, 0.865 | 122, 142, 153 | 92, 145, 133 | 22.7, 17.5, 19.8 | 7/21, 1/0, 0/0 |
| 02f6e83 | 0.762, 0.803, 0.705 | 114, 142, 160 | 87, 114, 113 | 26.4, 18.4, 19.97 | 21/24, 0/0, 0/0 |
| 9ce0526, the parent of 02f6e83 | 0.943, 1.323, 0.781 | 104, 69, 89 | 98, 92, 69 | 799, infinite, 3,654 | 31/41, 62/10, 47/24 |
| 02f6e83 with [a fix](bugs/pulsed-flood-starves-imports.md) | 0.731, 0.997, 0.664 | 106, 134, 111 | 78, 133, 74 | 112, 18.6, 29.4 | 25/31, 7/2, 18/26 |

Without steal time, 02f6e83 had 15 to 21% less capacity afterwards than a20f767. The second series was to separate its change of admission from the commits between them, but steal time makes it inconclusive.
In it, 9ce0526 refused payments in each run, and had outages of 8.6 and 7.5 s after the loss of the zone.

In the five runs with that sample, two to four nodes of the restarted zone led no group at about 100 s. They [were still catching up](bugs/capacity-lost-after-failovers.md).

## Commit times, append markers and the catch-up

`hollowmere-modelled.yaml` on 32 cores, alternately, after one warmup run each with a p99 of 34.3 and 19.1 ms. No cost shows in the quiet runs.

| Build | p99, ms | Worst tenant | Highest steal time, % |
|---|---|---|---|
| a73ad9d | 17.7, 17.7, 14.1 | **20.2**, 19.8, 15.5 | 7.4, 6.4, 0.1 |
| 06fff56 | **21.0**, 14.5, 14.1 | **22.7**, 16.2, 15.5 | 12.0, 0.1, 0 |

`failover.yaml` on 32 cores, alternately, without steal time:

| Build | Ratio | p99, ms | Worst tenant |
|---|---|---|---|
| a73ad9d | 1.042, **0.877**, 1.071 | Not recorded | 46 to 57 |
| ade0528 | 1.012, 1.044, 0.988 | 14.0, 13.8, 14.0 | About 16 |

## The shared pass of replays

`failover.yaml` on 32 cores, alternately. Only the first run of ade0528 had steal time, of up to 17%.

| Build | Ratio | p99, ms | Catch-up of the zone, s | Peak RSS, MiB |
|---|---|---|---|---|
| ade0528 | 1.150, 0.992, 0.951 | 17.2, 14.0, 13.6 | 13.4, 19.4, 20.7 | 615, 618, 573 |
| 0419e8e | 1.024, 0.995, 1.009 | 14.4, 14.6, 14.0 | 14.4, 13.4, 15.1 | 496, 514, 492 |

## All fixes against 77f9a9b

Alternately on 32 cores, without warmup runs. The release's first run had up to 11% steal time.

| Workload | Figure | 77f9a9b | 4ecfdbe |
|---|---|---|---|
| `hollowmere-modelled` | p99, ms | **45.3**, 14.2, 15.2 | 15.7, 15.2, 15.4 |
| | Worst tenant | **82.4**, 15.6, 17.4 | 17.7, 16.5, 17.4 |
| | µs of CPU per write | 64.0, 60.3, 61.5 | 62.6, 62.9, 62.8 |
| `imports`, on a slow virtual disk | p99, ms | **130**, **1,327**, **317** | **473**, **301**, **258** |
| | Refused payments | 0, 8,759, 0 | 66, 97, 135 |
| | Imports, MB/s | 88, 91, 63 | 73, 94, 81 |

In quiet runs, the fixes cost about 3% of processor time and up to 1 ms of p99. Both versions fail `imports` on that disk, and the new one refused payments in every run.
