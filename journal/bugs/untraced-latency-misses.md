# Latency misses whose cause is not known (open)

**Found by** the models that ran the benchmarks and history checks of release 77f9a9b.

| Workload | Symptom | Record |
|---|---|---|
| `failover` | The capacity returned to 89%, where 95% is the limit. It now passes three of three runs, but from a lower start, and the cause was not found | [cost-of-fixes.md](../cost-of-fixes.md) |
| `steady-state`, `refill`, `capped-tenant` | The worst window's p99 is 40.4, 49.7 and 38.9 ms. The generator is suspected in the last | [earlier-figures.md](../earlier-figures.md#one-host) |
| Six variants of `isolation`, `other-neighbors` and `flood-leader-change` | A p99 or a worst tenant of 21 to 93 ms in single runs, most of them on busy machines | [final-runs.md](../final-runs.md) |
| `hollowmere-modelled` | One node had 2.0 GiB of resident memory in one of three runs, and 0.6 otherwise | The same |
| `--memory-limit 256MiB --archive-interval 1s` | A p99 of 22 to 30 ms beside floods | [history-checks.md](../history-checks.md) |
| Demand beyond a disk of 20 MB/s | Goodput falls by 7 to 12% | The same |
| A cancellation on a busy machine | 235 ms, where the SDK checks every 100 | The same |
| 6,000 clients in one process, and a node's death | An outage of 48 s in one of ten runs, before a related fix | [commit-latency.md](../commit-latency.md) |
| `record-sizes`; the first restart under load | One stall of 110 ms; 1.1 to 2.0 s longer than later ones | [first-release-figures.md](../first-release-figures.md), [long-running.md](../long-running.md) |

Two small ones have a known cause. Creating 1,000 tenants or restoring the metadata [holds the event loop](../placement.md) for 5 to 31 ms.
A `Writer` whose keys repeat in flight at 10% [sends each append about 100 times](../pipelines.md).

The variants of `isolation.yaml` later ran once each with `quick`, at half of the rates and of the throttled bandwidth, on six cores of a host with a load average of about 200. The weights were 3.0:1 in all five.

| Variant | p99; worst tenant, ms | The slowest 1%: the generator, the SDK and the sockets; admission; replication and flushes |
|---|---|---|
| `small-records` | 20.2; 23 | 13.6; 0.5; 8.3 |
| `large-records` | 8.8; 18 | 2.8; 0.4; 11.6 |
| `retained` | 13.6; 27 | 5.7; 1.0; 9.2 |
| `slow-zone` | 21.8; 28 | 10.6; 1.1; 11.3 |
| `degraded-disk`, whose fault of 50 MiB/s takes only a fifth of that bandwidth | 31.4; 59 | 10.8; 2.2; 29.6 |

So that host cannot decide the first four, and admission's own waits are no cause.

**Fix.** None was tried, and only `failover` was repeated.

**Tests.** None. [Performance](../../docs/performance.md) has the commands.
