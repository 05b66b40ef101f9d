# Usage history

## Problem

"Tenant X was slow at 14:02. Was it within its share, and what was its p99?" had no answer. A leader kept 10 to 20 s of latencies and
dropped them with its term, and `/metrics` had quantile gauges for a few tenants. The limits: 7 days for 30,000 tenants, under 2% of the
CPU per write, and nothing on the commit path that waits.

## Where the history lives

Only the last option was built. The figures of the others are arithmetic.

| Option | Why not |
|---|---|
| A Prometheus histogram per tenant | 30,000 tenants with 15 buckets are 450,000 series, which move between nodes with each leader. A tenant's token cannot query them |
| Records in the tenant's Raft group | Exactly as durable as the log, but it cannot record the minutes in which the group cannot commit, which are the ones that are asked about. It also needs a new command, and a part in snapshots and moves |
| A system tenant | The same flaw, and reading one tenant's week means reading all: 23 GB |
| **Local files of additive records, with one copy** | Leader changes and moves need no code: a query adds up all nodes |

The first design had no copy, and named the nodes that did not answer. But a node that dies is the likeliest reason for the question, and a
replaced disk would have removed its minutes silently. A block now has one fixed second node, so the copies of one source are disjoint,
and a query asks for them only if that source's disk ID is not among the answers.

Files expire by count and not by age, so a clock that is ahead deletes nothing. They are not synced, because all nodes end a period at the
same instant, and their syncs would hit every replica of a group together. That effect was not measured.

## Cost on the event loop

The end of a period hands over a slice of pointers, so it costs the same for any number of tenants. The price is one allocation of about 1 KB
per active tenant and period.

A wrong guess: `BenchmarkCountPoint` said 18 ns per append, and that was taken for the cost. A profile of real nodes said 545 ns, 85% of it
at the first access to the tenant's counts, which had left the cache. Appends now go to a buffer of 128, which is prefetched and applied at once.
That made the benchmark slower, 24 ns, and the nodes faster.

3 nodes on tmpfs, 3,000 tenants at Zipf 0.6, on a busy 32-core host, one run each, from `fairlog bench --profile-dir`. "All" also has storing, copying,
and the ranking of tenants for about two reports per second and node. Garbage collection is not attributed.

| Build | Appends/s | CPU per write | Counting, per append | Counting | Storing and copying | All |
|---|---|---|---|---|---|---|
| Direct | 60,000 | 105 µs | 545 ns | 0.60% | 0.04% | 0.72% |
| Direct | 145,000 | 31 µs | 283 ns | 0.99% | 0.02% | 1.38% |
| Batched | 60,000 | 76 µs | 155 ns | 0.23% | 0.06% | 0.61% |
| Batched | 149,000 | 38 µs | 142 ns | 0.44% | 0.03% | 0.85% |

The last three runs refused 0.5 to 4.6% of their appends. What remains is the cache misses of the batch. Passing the buffer to another goroutine
would take them off the loop, but the recent figures of a report would then need a lock.

## Ranking tenants for a report

A report walked every tenant that the node leads in one event: about 0.6 ms for 1,000, and 2.7 ms while most of them miss the target and need a p99.
Readiness probes paid that too, up to 20 times a second. Only the last option was built.

| Option | Why not |
|---|---|
| Rank the finished periods on another goroutine | A refusal would appear in the status up to 10 s late |
| Keep the rankings current at each append | Work for each append instead of each report, and idle tenants still need a walk to age out |
| **Visit 32 tenants in each round of the loop** | By the figures above, a round gets 20 to 90 µs longer |

A scan of 10,000 tenants takes 313 rounds, which on a saturated loop can exceed the 750 ms after which a node counts as down. A report therefore
waits 250 ms for it, and then takes the previous ranking. Probes start no scan.

## Verdicts

- Buckets of powers of two have an edge at 20.48 ms, which reports 19.9 ms as a miss. The edges are now decimal, and the verdict uses an exact count of late appends.
- The band alone would call a tenant below its guaranteed rate "over its share" whenever admission queued it, and excuse the cluster's own mistake.
  The rate alone would do so for every tenant that uses idle capacity. Either one now suffices for `within`.
- The first verdict looked only at stored appends, so a minute of stalled disks could read as `met`. Failures of the cluster now count as late.
- A check on modelled disks of 25 MB/s, with 6 floods and 300 payers whose clients saw a p99 of 19.1 ms: all floods were `over`, all payers `within`, and 35 payers `missed`.

- Client windows broke the rule of the rate. A tenant that offered 380 kB/s against a `limit_rate` of 100 kB/s waited up to 15 s in its SDK, was never refused,
  and raised a critical `latency_target_missed`. Where the guaranteed rate equals the limit, its stored rate never exceeds it, so the alert would not have ended.
  Admission now marks the appends that waited for the limit. Retries after an outage do so too, so failures of the cluster now count whatever the share.
- A flood of under 10 s that contention held at its guaranteed rate had a low `PEAK`, and read `within`, `missed`. The meter now has a token bucket of its own, by arrival time.
- `PEAK` was the highest of each leader's part. A record now also lists the periods in which a leadership began or ended, and a query adds those up.

## Holds

A manual trim used to need only its own group. It now syncs the metadata first, so that a node with stale metadata cannot trim a held log.
The price is that trims stop without a metadata quorum, as retention already did.
