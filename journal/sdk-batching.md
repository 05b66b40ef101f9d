# Batching in the SDK

## Problem
One process should drive 1,000,000 appends/s of 1 KB, an idle client must not wait, and 3,000 clients must
fit in one process. The cost of a gRPC message is mostly wake-ups and system calls, not bytes.

## Design
One stream per node, one mutex and one timer per client, and no goroutine, timer or context per append. Under load
the mutex is taken once per batch (last section). The sender
encodes straight from the caller's records into a pooled buffer, outside the mutex. A stream with fewer than 8 appends
in flight sends at once. Above that it sends once per `BatchInterval`, or when it has 192 KiB.

## Method
A 32-core AMD EPYC virtual machine, shared with other work. A generator process sent 1,000-byte records from a
64 MiB pool, with generated keys, to 12 gRPC servers in a second process that acknowledge after a 1 ms sleep. Both ran
with `GOGC=400`. Runs lasted 1 s and alternated. CPU is the whole process per append, the pacing loop included. Latency runs from
`AppendAsync` to the callback. That harness is not in the repository; `BenchmarkAppendAsync` in `client` is a one-process form of it.

## Batch interval
300,000/s offered, 4 clients, 2 producers, 3 runs each, on the first version.

| Interval | Achieved, 1,000/s | Appends per message | Client µs | Server µs | p50 ms | p99 ms |
|---|---|---|---|---|---|---|
| None | 271 to 288 | 1.4 | 32.7 to 36.3 | 29.0 to 31.4 | 2.44 to 2.60 | 6.8 to 15.2 |
| 250 µs | 294 to 299 | 2.4 | 29.5 to 31.4 | 26.7 to 28.3 | 2.58 to 2.67 | 6.5 to 9.9 |
| 500 µs | 300 | 3.8 to 3.9 | 27.2 to 28.5 | 24.6 to 26.0 | 2.73 to 2.78 | 5.5 to 10.1 |
| **1 ms** | 300 | 6.8 to 6.9 | 26.0 to 26.1 | 21.9 to 22.0 | 2.93 to 2.94 | 5.2 to 9.3 |

Sending whatever has queued barely batches. 1 ms saves about 28% of the servers' CPU for 0.4 ms of median latency.
The first guess was 500 µs.

Applying a 500 µs interval from the first append in flight, not the eighth, raised p50 at 20,000/s from 1.88 to 1.92 ms
to 2.12 to 2.14 ms. The servers' CPU went from 99 to 108 µs to 98 to 101 µs, too little to pay for it.

## The append path
The first version reached only 216,000 to 227,000/s on one client with two producers. Its profile showed the producer
running half of the time. Unpaced, 1 ms interval, in 1,000 appends/s:

| Version | 1 client, 4 producers | 4 clients, 8 producers | 8 clients, 8 producers |
|---|---|---|---|
| First | 266, 250 | 701, 643 | |
| + four changes, below | 301, 300 | 681, 653 | 838, 806, 1,051 |
| **+ spinning on the mutex** | 466, 438 | 979, 805 | 919, 1,195, 1,177 |

The four changes were measured only together: waking the sender after the mutex is released, no wake-up at all under load,
one semaphore release per batch, and a key generator without `uuid.NewV7`'s mutex. They were expected to remove the
limit, and mostly did not. They did save one allocation, and about 2.5 µs per append on one client.

The larger loss was `sync.Mutex` parking a producer behind a batch's critical section. Spinning avoids that. At
300,000/s it costs no measurable CPU (20.9 and 23.6 µs against 21.4 and 22.8). At saturation with 8 clients, p99 was 19 to 33 ms
against 12 to 14 ms, at the higher rate. In those runs the client used 11 to 12 µs and 2.6 to 2.7 allocations per append.

So 1,000,000/s needs about 8 clients and an idle host, and one of three runs missed it. With other work on about two thirds of
the cores, 8 clients reached 642,000 to 739,000/s with p99 of 186 to 313 ms; beside race tests too, 410,000 to 528,000/s.
One client stopped near 450,000/s.

## Many clients
First version, one run: 3,000 clients with one tenant each used 94 KB of heap and stack and 12.6 goroutines per client, and
0.7 ms of CPU per second in total when idle. At 30,000/s nothing batches, and an append costs 191 µs.

## Failover
While a group has no leader its appends wait in the client, and one goroutine polls the replicas with `GetRoutes`, so
payloads are not resent to followers. A node with unanswered requests is probed after 250 ms, and avoided 250 ms later.

Longest gap between acknowledgments on 3 real nodes on tmpfs, with five `Writer`s of up to 500 appends/s each, on a busy host.
Six faults each, three of them with the client under the race detector. Every append kept its order, and `Tail` saw each once.

| Fault of a leader | Gap, ms |
|---|---|
| Kill | 34 to 66 |
| Pause | 555 to 621 |
| Partition from its peers | 775 to 858 |

## An interval that grows with the cluster
Each stream sent up to 1,000 messages a second, so a client's packet rate grew with the node count ([scale.md](scale.md)). The default interval is now 125 µs for each open stream, from 1 to 4 ms, and
applies to any stream with an append in flight once the client has 128. An interval that follows the round trip was not built: a throttled tenant's queueing would lengthen it for the stream's other tenants.
At 12 nodes this is 1.5 ms. On `hollowmere-modelled.yaml`, one shortened run at 1.5 ms had a p99 of 16.1 ms at 55.7 µs per write, and one at 1 ms had 17.5 ms at 59.9 µs.
[batching.md](batching.md) has a mutex without handoff, which was dropped.

## One critical section per batch
`cpu-limit.yaml` missed its worst-tenant limit by 1 to 4 ms, with the generator 3 to 9 ms late at p99 ([batching.md](batching.md)).

The generator ran against 12 gRPC servers in a second process that acknowledge after 4 ms: 2,700 tenants, 1 KB, 4 clients, 5 s scored, variants
alternating. Both processes shared one 8-core AMD EPYC virtual machine. There were two such machines, and the same work took twice the CPU time
on the second, so that it ran near saturation, as the 32-core host does. That harness is not in the repository.

On the slow machine the old profile was flat. The mutex was 7% of it; most was loads of memory that another core had just written. 977ebf4 has these changes:

| Where | Change |
|---|---|
| SDK | While a stream's sender waits for its interval, appends go into its inbox, and it dispatches them in one critical section. The inbox is only a hint, so routing, retries and outcomes still have one implementation |
| SDK | An array indexed by request ID replaces the map of calls in flight, and finishing a call no longer writes to another call |
| SDK | Results are decoded into reused messages. Each payload is prefetched before it is copied |
| Both | Free objects move between cores 63 at a time (`internal/batchpool`) |
| Generator | A callback reads the clock and queues the result. One collector per population checks and records it. Closed loops, and tenants with a `last_ack` reader, still record at once |
| Generator | 64 keys per allocation, one sender per 250,000/s instead of 125,000/s, and a collection before the load starts |

Allocations per append fell from 2.3 (153 bytes) to 0.3 (73 bytes) at 1,000,000/s. The rest is the key's text, the history and gRPC's work per message.
These runs lack the collection before the load. Latencies include the servers' 4 ms.

| Machine, offered rate | Version | Cores | Lag p99, ms | p99, ms |
|---|---|---|---|---|
| Fast, 600,000/s | Old | 2.0, 1.9, 2.1 | 2.1, 2.0, 2.1 | 9.2, 9.0, 9.3 |
| | New | 1.7, 1.6, 1.7 | 2.0, 1.9, 2.0 | 8.9, 8.7, 9.0 |
| Fast, 1,000,000/s | Old | 2.7, 3.8, 2.9 | 2.2, 2.4, 2.2 | 9.7, 10.1, 9.7 |
| | New | 1.9, 2.1, 3.3 | 2.0, 2.1, 2.3 | 9.1, 9.3, 9.8 |
| Slow, 600,000/s | Old | 5.0, 5.1, 5.2 | 7.0, 8.3, 5.6 | 23.9, 24.3, 19.3 |
| | New | 4.3, 4.2, 4.1 | 2.7, 2.5, 2.6 | 11.4, 10.7, 11.1 |
| Slow, 1,000,000/s | Old: reached 809,000, 852,000, 999,000 | 8.2, 8.1, 6.7 | 1,434, 1,196, 107 | infinite, 1,229, 120 |
| | New: reached the rate | 5.3, 5.4, 5.0 | 13.1, 25.9, 9.2 | 40.4, 58.9, 29.2 |

A single client on the fast machine, one run each at 1,000,000/s: 3.4 cores and a lag p99 of 4.1 ms before, 2.0 cores and 2.0 ms after.

Three parts were then disabled one at a time. Median and range of five runs, or four in the last row's slow columns. The other changes were not measured alone.

| Variant | Fast, 1,000,000/s: cores | p99.9, ms | Slow, 800,000/s: cores | Lag p99, ms | p99, ms |
|---|---|---|---|---|---|
| All changes | 2.0 (1.9 to 2.4) | 9.9 (9.6 to 10.1) | 4.6 (4.4 to 5.1) | 3.2 (2.4 to 10.3) | 15.4 (11.6 to 39.7) |
| No inbox | 2.2 (2.0 to 2.6) | 10.0 (9.7 to 16.6) | 5.0 (4.6 to 5.2) | 10.9 (4.4 to 14.5) | 22.8 (17.7 to 29.1) |
| No collector | 2.3 (2.1 to 2.4) | 12.5 (11.3 to 17.8) | 4.9 (4.8 to 5.0) | 3.5 (3.0 to 4.5) | 16.1 (12.6 to 25.3) |
| No spinning on the mutex | 2.1 (1.8 to 2.3) | 9.9 (9.7 to 10.1) | 4.5 (4.4 to 4.5) | 3.3 (3.1 to 3.6) | 16.7 (13.1 to 19.7) |

The inbox gives most of the lower lag, and only when cores are scarce. The collector's gain is small: in an earlier series, in which most runs
had a garbage collection, p99 on the slow machine was 16 to 26 ms with it and 12 to 25 ms without. Spinning no longer matters to `AppendAsync`. It stays because a `Writer`
still takes the mutex for each append; that case was not measured again.

- The first lock-free tenant lookup was a `sync.Map`. It took 0.5 µs per append, 15% of the process, because each level of its trie is a cache miss.
  An immutable copy of the Go map takes 0.13 µs.
- A mutex per stream was rejected without a trial. A producer would still block behind any preempted sender, and `Writer` ordering, holds and the sweep would need two locks.
- The expected cause was the mutex alone. With idle cores the old code also reached 1,000,000/s.

[append-transport.md](append-transport.md) replaces the fixed interval, and measures these parts again.
