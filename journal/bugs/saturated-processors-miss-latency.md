# Saturated processors miss the latency target (open)

**Found by** the models that ran the benchmarks of release 77f9a9b and measured [processor isolation](../processor-isolation.md).

| Workload | Symptom, p99 in ms |
|---|---|
| `cpu-overload`, two cores per node | 21 to 72, with 41 to 58% of the capacity stored at 1 KB. With 16 KB records 404 and failed payments, and later 31 to 187 |
| `three-nodes`, `three-nodes-retained` | 119 and 26.0 |
| `hollowmere-modelled`, `million`, `twelve-nodes` | 98.8 at 9% steal time, 54.3, and 19.8 against its own limit of 5 |
| `many-clients`, `tenant-tokens` | 27.1 and 26.0 for the worst tenant |
| `dense` with TLS, on a later build | 25.6, and 48.4 for the worst tenant, with [27 of 32 vCPUs busy](../polled-streams.md#what-stands-in-the-way) |
| `neighbor` with `reconnect`, `stream-denied` or `tails-unread` | 23 to 29, and [up to 78](../../docs/performance.md#one-tenant-on-2000-connections) with `tokenless-headers`. On five machines, 38 of 70 behaviors gave 21 to 93, and forwarded calls 234 |

**Cause.** A node has [one event loop](../engine.md), a refused call still costs processor time, and garbage collections delay every tenant. In the third row, the generator and the nodes share a saturated host.

**Fix.** None beyond the attempts in those two entries. The workloads have not been run again since the release.

**Tests.** None on real machines: [Performance](../../docs/performance.md) has the commands of the workloads. The simulator has no processor time.
`TestEstablishedTenantsGiveWayToSlowDisksBesideBusyProcessors` is expected to fail: busy processors also excuse a queue of established shares at a disk.

**Since then.** [Longer rounds](../overload.md) store 96% of what `cpu-overload.yaml` stores without admission, in one run. Its payers had 38 to 79 ms, from pauses that a smaller window does not remove.
