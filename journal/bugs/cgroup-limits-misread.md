# Three limits of a cgroup were misread

Found by a model that compared the code with the kernel's documentation.

| Limit | Was | Is |
|---|---|---|
| `memory.high` | Ignored: with 512 MiB there, a node planned for the machine's 135 GB | The default of `--memory-limit` is at most that |
| `memory.max` below 256 MiB | Raised to 256 MiB without a message, so the kernel could kill the node under load | The node does not start, and names both sizes. An explicit `--memory-limit` still applies |
| A CPU quota | Taken from GOMAXPROCS, which Go rounds up, to at least 2. A quota of 0.5 cores gave tenants four times their processor limits, and 4 threads on a host of 2 cores | The limits use the exact quota, and a quota below the host's cores keeps Go's thread count |

Neither the runtime nor automemlimit exposes these values, so `platform/cgroup` reads them, from the group and its ancestors. They are read once, at the start.

**Tests.** `TestLowestLimitOfTheGroupAndItsAncestorsApplies`, on simulated files, `TestAvailableMemoryBelowTheMinimumIsRefused`, `TestFractionOfACoreScalesTheProcessorLimit` and `TestProcessorCountRisesOnlyOnFewCoresWithoutAQuota`.
By hand, a node with a simulated `memory.high` of 512 MiB logged that limit, and one with 128 MiB did not start. No load has run under a real fractional quota.
