# Floods and retained records on a shared device miss the latency target (open)

**Found by** the model that ran the benchmarks of release 77f9a9b.

| Workload | Symptom, p99 in ms |
|---|---|
| `flood` | 124, and 688 for the worst tenant. Some runs of cd4b575 passed, and replication with fsync alone passes at 70% of the writes |
| `fresh-disk`, `ledger` | 76.8, and 447 for the worst tenant; 29.3 for the worst tenant |
| `hollowmere`, `fresh-disk` on a slower device | 23% and 21% refused. Replication with fsync alone fails there too |
| `flood-growing`, `floods-together`, on modelled disks | 27.3 in the worst second; 30 to 78 in the first second on 8 cores |
| `slow-disk`, `bursts` | Unknown. The first failed its last three full runs, on an earlier engine, and neither has a final run |

**Cause.** The device stalls for all of its nodes at once, and floods give way too late: see [shared-device.md](../../journal/shared-device.md). The first second of floods is in [processor-isolation.md](../processor-isolation.md).

**Fix.** None was tried on these workloads. [Credit](credits-refilled-by-commits.md) and [the probes](admission-model-fails-at-other-seeds.md) have changed since, and the workloads have not been run again.

**Tests.** None on real machines: [Performance](../../docs/performance.md) has the commands of the workloads. `TestFloodsGiveWayOnADiskThatStallsUnderLoad` shows a stalling disk in simulated time.

**With the calibration.** `flood-paired.yaml` with one pair of 8 s, on the disk of a 32-core virtual machine, alternately: 2c5a5ba7 had 32.8, 35.1 and 46.6 ms beside the neighbors, and 36ac441e 32.5, 34.8 and 26.8. Alone, both had 8 to 11.
The first three seconds of the floods meet the target. Then the device slows down, and flushes take 33 to 42 ms of the slowest payments. It has no token bucket, so a calibration sets no limit.
56118fc0, in which any short periodic stalls started a calibration, had 48, 42 and 967 in two pairs, the last with 2,805 refusals, against 262, 25 and 32. Those calibrations are the likely cause, which was not traced.
