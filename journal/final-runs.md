# The final runs

[docs/performance.md](../docs/performance.md) has the current figures.

## Format version 5

Each series ran on a new virtual machine with 32 AMD EPYC vCPUs.

| Commit | Runs |
|---|---|
| b35052d9 | One run of each workload in the next table. The published `overload` and `failover` are these |
| 4a27965d | The nine variants of `isolation`, `capacity` and `cpu-overload`. A syntax error in the filter of their output lost every result unseen, so they ran again in the next series |
| 850983e4 | `dense`, `peak`, `production`, `hollowmere-modelled` and `flood-alternating`, in that order, three times in turn with 2c5a5ba7. After this commit's first and second turn, four variants of `isolation` ran at once on 8 cores each. After its third, `retained` ran on 8 cores beside `capacity` and `cpu-overload` |
| 84547cac | One run each, as a check of later changes. `overload` (13.2) and `flood-alternating` passed. `production` (17.5) and `hollowmere-modelled` (17.9) missed the worst window's limit at 10 and 14% steal time, and `dense` (12.9) the worst tenant's, with 20.4. Then all of `neighbor` |
| 64a63229 | Eight behaviors of `neighbor`, in turn with 795034bf. That one had 17 and 50 ms for `tokenless-headers`, and 5 and 2 failed calls for `reconnect` |
| c68cbaa5 | [The comparison](#the-comparison), in turn with 9fa1c5a. Dragonboat and the roofline did not run again |
| 1478383c | `production` and `hollowmere-modelled`, three times in turn with 2c5a5ba7. Steal time hit every run. `production` peaked at 3.7 to 4.1 GiB on a node |

No other run was left out or repeated, but for this: with four cores, `append` and `lookup` were slower than on 795034bf in one run. Three more runs each gave 5 to 25 ms on 53940893, and 5 to 20 on a later build with and without Reno and the checks of socket memory, so no change was found to cause it.

| On b35052d9 | p50 | p99 | Worst tenant | Result |
|---|---|---|---|---|
| `dense --tls` | 5.7 | 15.0 | **31.6** | Failed; 58.6 µs, 2.6 GiB |
| `peak --node-cores 7` | 15.0 | **65.5** | **143** | Failed; all stored, at 17.3 µs |
| `production --tls` | 7.4 | 14.0 | 15.9 | Passed |
| `hollowmere-modelled` | 8.3 | 14.2 | 15.7 | Passed |
| `overload` | 7.2 | 12.9 | 14.8 | Passed |
| `failover` | 6.9 | 12.8 | 14.5 | Passed |
| `flood-alternating`; `noisy-step` on 4 cores | | | | Passed |
| `cpu-overload --scale 3` | | **35.6** | | 314,500/s stored |

What the runs of 850983e4 leave open:

- **Steal time hit its third turn,** with 32 to 56% in the first four workloads, which all failed. The batch after it had 11 to 21%. So only `flood-alternating` passed three of three runs, and `retained`, `capacity` and `cpu-overload` have no run on a quiet host. 2c5a5ba7's first turn had 6 to 47% in the same four.
- **`dense`** passed once. Its second run missed only the worst tenant's limit, at 1.3% steal time.
- **`production`** peaks at 3.9 to 4.7 GiB on a node, against 1.4 to 1.5 for 2c5a5ba7. Busy nodes now [collect garbage less often](append-cost.md), and [the WAL's released pages awaited those collections](bugs/wal-pages-await-collection.md).
- **Floods of small records** had a p99 over 20 ms in 7 of 8 pairs on a quiet host, with at most 23.2. **The degraded disk** had it in 2, with at most 266, and 2.15% of its payments over 20 ms.

## Format version 4

Each of three series ran on a new virtual machine with 32 AMD EPYC vCPUs. No run was left out, and none was repeated after a failure but `isolation --variant small-records`, whose two runs are both listed.

| Commit | Runs |
|---|---|
| 5fff841c | `production`, `flood-alternating` and `peak` against c141ecf; `flood-alternating` without admission and with declared limits; the shortened `live-tail`. On 6 cores of a busy machine: `refill-many-tenants`, and `streams` at 15,000/s |
| 22e7ebd0 | `dense` and `hollowmere-modelled` against c141ecf; the comparison; the SDKs, saturated `streams` and `live-tail`, at the same time on separate cores. On 6 cores of a busy machine: the variants of `isolation` that are marked † |
| 20b382ba | All other rows, and the fourth run of `flood-alternating`. Four variants of `isolation` ran at once on 8 cores each; `capacity` and `cpu-overload` ran on 16 cores beside `unary`. The variant `depth-1`, marked †, ran 31d8630f, which has the same code |

Between the first two commits, aec4ee94 changed admission on throttled disks. Python's runs on another machine used cc36cad0, at a load average of 55 to 94 on its other cores.

### The comparison

```yaml
name: comparison
seed: 1
duration: 15s
warmup: 5s
cluster: {nodes: 12, zones: 3, groups: 64, retention_age: 10s}
populations:
  - {name: payments, tenants: 2700, rate: 300000, skew: {zipf: 0.6}, record_bytes: {median: 1000, sigma: 0.2}, in_share: true}
  - {name: imports, tenants: 300, class: bulk, rate: 54, record_bytes: 8192, records_per_append: 1024}
faults:
  - {at: 0s, duration: 15s, kind: fsync_delay, delay: 150ms, target: "zone:a"}
expect: {p99: 20ms, worst_tenant_p99: 20ms}
```

The baseline ran with `--send-interval 100us`, today's default. Dragonboat had 3 s of warmup, and the roofline 2 s.

### What the runs leave open

- **Steal time hit the end of the second and third series,** with 24 to 47%. That includes the third runs of `hollowmere-modelled` and of the comparison, whose partners with the older builds ran before it began, so those pairs compare nothing.
  It also includes the only runs of `many-tenants` and `other-neighbors`. Whether they pass on a quiet host is not known.
- **The degraded disk** had a p99 of 159 ms, with 3.2% of the payments over 20 ms. The median pair had 7.1, so the miss is in a minority of the periods. It was not traced; [a known bug](bugs/established-shares-keep-a-degraded-disk-full.md) may be the cause.
- **One node reached 2.0 GiB** in one run of `hollowmere-modelled`, against 0.6 in the other five of both builds. So did one in `unary --variant http`. Neither was traced.
- **Python's concurrent callers** took 71 to 80 µs for an append, against 43 to 66 in earlier runs on another machine. The two were not run alternately.
- **`peak`** varied from a p99 of 48 ms to refusals on one host with under 1% steal time. Its slowest appends waited in the client in the two worse runs.

## The main job on the first builds of format version 5

`hollowmere-modelled.yaml` on tmpfs, alternating with 2c5a5ba7. Every run verified its answers, and refused nothing.

| Commit | p99 | Worst tenant | 2c5a5ba7's p99 | Its worst tenant | Steal time |
|---|---|---|---|---|---|
| 7e095cbe | 16.3, 15.3, 15.3 | 17.9, 16.5, 16.6 | 15.6, 15.9, 19.1 | 17.0, 17.4, **20.5** | 8% in the run that missed |
| 2a50cb7a | 18.6, 14.4, 14.1 | **20.2**, 16.0, 15.3 | 14.8, 15.2, 14.6 | 16.5, 16.9, 16.1 | Up to 16% in the run that missed |

Both series took about 2% more CPU time than 2c5a5ba7. The runs of format version 4 had 14.0, 14.0 and, at 44% steal time, 238, against 16.1, 14.5 and 14.0 for c141ecf.

## Replaced figures

These are from the commits under "Format version 4", except `hollowmere-modelled`, which is from 2a50cb7a. Times are in ms.

| Workload | Release | p50 | p99 | Worst tenant's p99 | Other results |
|---|---|---|---|---|---|
| `production --tls`: 75,000/s on 3 nodes with modelled disks, a client for each tenant, all retained and tailed; floods, imports, a slow zone | This | 7.2, 7.6, 7.1 | 14.1, 16.2, 15.1 | 15.6, 19.2, 17.3 | Imports 114 MB/s in each; floods 164,000, 124,000, 132,000/s; up to 1.6 GiB per node |
| | c141ecf | 8.1, 9.5, 8.4 | 17.0, **21.8**, 18.4 | 20.0, **27.0**, **22.7** | Imports 105, **82**, 111 MB/s; floods 127,000, 88,000, 120,000/s. No run passed. The second had 7.5% steal time |
| `flood-alternating`: 15,000/s on 3 nodes with throttled disks and no settings, beside floods and imports | This | 3.2, 3.3, 3.2 | 5.6, 5.9, 5.6 | 7.7, 7.0, 6.4 | The p99 is 4.4, 4.8, 4.3 without the neighbors. They get 71, 70, 69 MB/s, of which imports 19 to 20. A fourth run, after the last change to admission, had 5.9 and 6.9, with 69 MB/s |
| | c141ecf | 4.0, 4.3, 4.2 | **71, 61, 67** | **77, 69, 78** | The neighbors get 107 MB/s, of which imports 66 to 67 |
| `hollowmere-modelled`: 300,000/s on 12 nodes with modelled disks; imports, a slow zone | This | 10.0, 8.4, 8.3 | 18.6, 14.4, 14.1 | **20.2**, 16.0, 15.3 | Imports 464 MB/s. The first run had up to 16% steal time, and its worst window had **20.2** |
| | 2c5a5ba7 | 8.4, 8.6, 8.3 | 14.8, 15.2, 14.6 | 16.5, 16.9, 16.1 | Imports 464 MB/s |
| `dense --tls`: 250,000/s from 2,700 clients on 3 nodes with tmpfs, all retained and tailed | This | 6.7, 6.2, 10.9 | **24.4, 24.7, 38.1** | **38.7, 38.1, 52.7** | All stored and tailed, at 61 to 63 µs |
| | c141ecf | 40, 31, 37 | **Infinite** | **Infinite** | **219,000, 220,000, 226,000/s** stored, at 75 to 77 µs |
| `peak --node-cores 7`: 1,000,000/s on 3 nodes, on **tmpfs and loopback** | This | 31, 92, 16 | **144, infinite, 48** | **803, infinite, 81** | 998,000, **936,000**, 1,000,000/s stored, at **17.9, 18.6, 17.6** µs; the target is 12. The second run refused **276,018** |
| | c141ecf | Infinite | **Infinite** | **Infinite** | **390,000, 277,000, 230,000/s** stored, at 24, 28, 31 µs |

`isolation.yaml` has 15,000 payments a second on throttled disks, without settings. Each row is one run, with 8 pairs of 6 s instead of 10. Those marked † had 6 cores of a busy machine, and the others 8 cores beside three more such runs.

| Neighbors | p99 beside them | Worst tenant | Median period alone | Neighbors, MB/s | Floods' ratio; weights 3 to 1 |
|---|---|---|---|---|---|
| Floods of depth 1 | 14.9 † | **29** | 8.3 | 78 | 1.00: one append in flight keeps no queue to divide |
| Depth 32 | 11.7 | 16.5 | 4.1 | 74 | 2.97 |
| Records of 100 bytes | **22.4** | **33** | 4.3 | 36 | 2.83 |
| The same | **70** † | **93** | 6.2 | 33 | **2.48** |
| Records of 60 KB | **27** † | **43** | 18.4 | 81 | 3.00 |
| Equal weights and a slow zone | **28** † | **35** | 10.3 | 66 | 1.00, for equal weights |
| All records retained | **29** † | **39** | 10.9 | 25 | 2.96 |
| Two leaders are killed | 9.9 | 13.2 | 4.3 | 61 | 3.00 |
| Every disk loses 60% of its bandwidth; scored from 2 s later | **159**; 7.1 in the median pair | **214** | 4.0 | 21, and **no import** in one period | 2.89 |

| Workload | Result | Target |
|---|---|---|
| `capacity`: closed loops, with and without admission | 346,000/s at 15.2 µs, and 427,000/s at 12.8 µs | |
| `cpu-overload`: 2 and 3 times the higher of those | **62% and 56%** of the capacity are stored. The payers' p99 is **37 and 139** | 90%; 20 ms |

| Workload | Load | Disk | p50 | p99 | Worst tenant | Other results |
|---|---|---|---|---|---|---|
| `overload` | 20,000/s beside three times the disks' capacity, 3 nodes | modelled | 7.2 | 13.2 | 15.2 | The surge stores 133,000/s; 342 MiB per node |
| `failover` | 100,000/s; kill, pause, partition, loss of a zone | modelled | 6.5 | 12.5 | 14.7 | The longest outage is 508. The capacity returns in full |
