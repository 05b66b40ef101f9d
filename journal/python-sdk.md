# The Python SDK

## Problem

A Python service had to write a client of its own, which took 2 s to leave a frozen leader. The generated code also took the top-level
package name `api`. The targets were 20,000 appends/s from one process, and under 500 ms to leave a frozen leader.

## Design

| Decision | Alternative | Reason |
|---|---|---|
| One asyncio core. The blocking client runs it on a shared thread | A state machine with two I/O layers | The logic exists once, and a call reads as one loop |
| An outcome is unknown while `open_send_count`, the sends without a refusal, is above 0 | A flag that the first unknown attempt sets, as in Go | A late refusal of an abandoned send still counts, which the writer needs |
| An attempt ends only at its deadline or when another replica names itself as the leader | Avoid a node after a silence timeout, as in Go | No setting, and a distant node or a blocked event loop ends no attempt. gRPC's keepalive replaces a half-open connection, after up to 15 s |
| A writer retries only its first pending append, and chains the others behind each of its sends | A retry state for each append | A small part of the code. A failure or a duplicate resends the window |
| A tenant of a tail is a call without a deadline | Routing of its own | Redirects, token rotation and frozen leaders need no second implementation |
| Generated code is committed, from protoc 25.3 | Generate it in the build | Later generators refuse older runtimes, and a build would need a compiler plugin. `scripts/generate` now needs micromamba |
| `fairlog check` drives the SDK through a process that speaks JSON lines | A workload and a history writer in each language | Every SDK gets the same scenarios, faults and final comparison |

The Go SDK's hold after `THROTTLED` is left out. The tenant's window shrinks to one append, and each call waits for its own hint.

## Figures

`clients/python/tools/benchmark.py --duration 5 --freezes 6`, with Python 3.11, grpcio 1.83 and records of 1,000 bytes. The client had one
vCPU of an AMD EPYC machine, and three nodes on tmpfs shared another. Other work kept the load average of its 32 vCPUs between 23 and 44,
so the processor time of equal runs differs by half. No idle machine was measured.

| Run | 512 tasks on 64 tenants, appends/s (µs each) | One writer | Frozen leader, median and maximum, ms |
|---|---|---|---|
| 1 | **18,919** (46.0) | 23,834 (33.3) | 303, 375 |
| 2 | 22,805 (42.3) | 26,824 (22.1) | 302, 319 |
| 3 | 20,722 (46.2) | 22,817 (33.4) | 304, 319 |
| TLS | 21,600 (44.3) | 22,327 (31.9) | 296, 319 |

Three runs a few minutes earlier, with the same append path, gave 31,379, 29,173 and 26,060 for the tasks. The client's core is the limit.
The followers alone wait 150 to 200 ms before they campaign.

Single runs on two vCPUs shared with the nodes: a blocking writer stored 15,000 appends/s, 64 threads 9,300, and 50,000 tasks started at once 12,500.
With a frozen node, appends to 3,000 tenants took 0.38 s, and their tail had them after 0.49 s.

| Change | Before | After |
|---|---|---|
| Keys from a seeded generator instead of `os.urandom` | 60.6, 54.6, 42.1 µs | 58.8, 46.5, 39.1 µs |
| Timers of distant deadlines armed by a sweep, and the loop's clock read once for each batch | 58.8, 46.5, 39.1 µs | 42.9, 27.7, 36.6 µs. Garbage collection fell from about 5 µs to 0.5 |
| A blocking writer does not wait for the loop's thread | 2,900 appends/s | 15,000 |
| A tail's restart delay grows with its tenants | 2.6 s to start 3,000 | 1.6 s |

## Wrong guesses

- The margin of a probe first included two measured round trips, for distant nodes. Probes are sent only to a silent node, so they measured overload:
  a frozen leader took a median of 395 and 409 ms, and up to 664. Without the term it took 296 and 308, and up to 320.
- Probing after 100 ms instead of 200 gained nothing (299 and 314 ms), because the election takes longer, and it doubles the cost of an idle tail.
- `datetime` lost the nanoseconds of commit times, which the checker reported as two times for one key. `Record` has `commit_time_ns`.
- A backlog of 5,000 appends of a throttled tenant ended with 3,705 timeouts that blamed the node and 25 unknown outcomes. An append now waits
  for its window for half of an attempt: 3,717 were throttled and 3 unknown.
- With two event loops in a process, as with both clients, `grpc.aio` logs a `BlockingIOError` for many events, because all loops read one socket.
  No event is lost. Avoiding it needs a second transport on gRPC's threaded API, so the SDK filters that record from asyncio's logger instead.

## Checks

Histories through the driver passed with kills, pauses, partitions, moves and transfers, and once each on 3 and 6 nodes for 50 s with the default faults.
The planted defect, a client that forgets its unanswered sends, violates `refusal`. Seven mutations of the outcome rule, the window, the writer's chain,
its tenant ID and token rotation each failed a test.

A review ran the README's examples from an installed package, and a blocking writer of 75,696 appends with a resumed tail through pauses, moves and token rotation; the order was exact. A history also passed with full disks, stalled fsyncs, rolling restarts and re-created tenants.
It found that grpc.aio discards received results when a write fails on a stream that the node has ended. The outcome stays right only because grpc.aio then replaces the node's `NOT_STORED` status by `INTERNAL`:
it did in all 158 such streams of 1,786, with grpcio 1.62 and 1.83. No test covers that. Forks and proxies were not tried.

## `go doc` and the Go SDK's aliases

`go doc` does not follow an alias. Distinct types in `client` convert for free, but each callback would need an adapter, which is an allocation for each append.
Moving the implementation into `client` would export the forwarding calls. Each alias's comment therefore repeats the definition, and a test keeps it current.
