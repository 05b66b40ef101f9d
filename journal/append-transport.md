# The append path of the SDK and the server

## Problem

At 300,000 appends/s the median was 3 ms above the hardware's, and 500 clients with TLS cost 126 µs per write. Between the caller and the
event loop and back, an append passed seven goroutine handoffs and a timer of 1 to 4 ms.

## Roofline

For one 1 KB append in a message of `n`. The floors are estimates: 0.1 µs for a copy or a cache line from another core, and 10 µs for a loopback write with its wake-up.

| | SDK: floor | cd4b575 | Now | Server: floor | cd4b575 | Now |
|---|---|---|---|---|---|---|
| Copies outside the kernel | 1 | 3 | 2 | 0 | 2 | 0, or 1 for a message under 8 KiB |
| Handoffs per message and its results | 1 | 3 | 1 | 1 | 4 | 1, or 2 if the loop is busy |
| Allocations per append, beyond the key | 0 | 0 | 0 | 0 | 1.4 KB, in two per message | 0 |
| Time, µs | 1 + 15/`n` | | About 5 | 0.6 + 15/`n` | | About 4 |

The times are from a profile of three nodes on a busy 32-core AMD EPYC virtual machine, without the engine's share. Both profiles are flat. The SDK's
is mostly loads of the call, which three goroutines write in turn, and of its tenant. Encoding on the caller's goroutine would remove one of the three, but
would put the copy under the client's mutex. It was not built.

## Each step alone

A 32-core machine with nothing else running, and the switches of dab427e. The engine still proposed at a fixed interval. Twelve nodes at 300,000/s, 4 s scored, two runs each:

| Variant | p50, ms | p99, ms | Nodes, µs per write | Generator cores |
|---|---|---|---|---|
| gRPC | 7.6 (the machine's first run), 3.7 | 582, 8.1 | 60.0, 61.4 | 5.2, 5.3 |
| **Framed stream** | 4.1, 3.6 | 9.9, 7.3 | 59.7, 60.6 | 4.8, 4.9 |
| Framed, **each result message releases a batch** | 3.8, 3.4 | 8.3, 7.3 | 59.6, 61.4 | 5.1, 5.1 |
| Framed, four messages in flight | 3.8, 3.3 | 8.7, 7.4 | 59.1, 61.6 | 5.6, 5.7 |
| Framed, a precise timer of 400 µs | 4.1, 3.7 | 10.0, 8.8 | 58.2, 60.5 | 6.7, 6.8 |
| Framed, **results wake their sender at once** | 3.8, 3.4 | 8.1, 6.8 | 60.1, 62.2 | 4.9, 4.9 |

The short timer was expected to gain the most, and gained nothing. The interval remains as the limit of a wait, because a stream whose appends all belong to
a backlogged tenant gets no result for 50 ms.

With batches, gRPC is not the floor. It is with many clients, at 100,000/s with TLS, one run each:

| Clients | Transport | p50, p99, ms | Nodes, µs per write | Generator cores |
|---|---|---|---|---|
| 500 | gRPC | 12.0, 37.4 | 122.6 | 10.0 |
| | Framed | 11.6, 38.4 | 106.0 | 8.5 |
| 3,000 with a token each | gRPC | 22.1, 268 | 119.7 | 10.5 |
| | Framed | 14.3, 99 | 116.5 | 9.1 |

The framed stream carries the same messages on the same port, and shares all code above the socket. The SDK uses gRPC where it cannot open one.

Running an idle event loop on the goroutine that submits, on an 8-core machine, three runs each: a lone append took 0.52, 0.51 and 0.47 ms
against 0.67, 0.65 and 0.46, and one of 8 MiB took 28, 19 and 22 ms against 67, 50 and 44. CPU per write under load did not change.

## All steps together

With the engine's changes, at 6daddfe, one run of 6 s each on the idle 32-core machine: 500 clients had a p50 and p99 of 8.1 and 20.5 ms, and 3,000 had 8.3 and 23.6 ms.

`go run ./internal/tools/paths` on an 8-core machine, three alternating runs. Medians in ms:

| Path | cd4b575 | With the inline loop |
|---|---|---|
| Append, 1 KB | 1.05, 0.65, 0.51 | 0.52, 0.51, 0.47 |
| `Writer`, 50,000 of 1 KB | 488, 348, 289 | 297, 232, 248 |
| Append, 8 MiB | 24, 23, 19 | 28, 19, 22 |
| Read, 1 KB | 1.55, 0.75, 1.15 | 1.24, 1.14, 0.85 |
| Read, 8 MiB | 24, 21, 21 | 22, 17, 18 |
| Tail, 250,000 of 1 KB | 719, 689, 655 | 934, 932, 934 |
| Tail, 1,310,720 of 32 bytes | 426, 437, 391 | 462, 423, 457 |
| HTTP append, 8 MiB | 39, 56, 32 | 40, 34, 33 |
| HTTP read, 8 MiB | 22, 20, 18 | 21, 12, 16 |

The tail of 1 KB appends was held by [an estimate of the gate](tenant-gate.md#processor-time). With the corrected one it took 398 ms, on the 32-core machine.
A `Writer` with 4,096 appends in flight instead of 1,024 was no faster. Short records remain the slowest path, at 95 MB/s, because each repeats its append's key and time.

## Reconnection

On an overloaded host, 3,000 clients in one process twice fell to under 16,000/s and stayed there. A stall made them probe, search and repeat their TLS
handshakes every 2 s, which prolonged the stall. Reconnection now backs off, a framed stream is probed on its own connection, and a connection that served only
lookups closes after 2 s. In one run of `reconnecting-clients.yaml --tls` on a busy host, 6,000 clients lost no append, and the outage was 632 ms.

## Which optimizations pay

`BenchmarkAppendAsync` in `client`, with one removed at a time. Nanoseconds per append, as the median of three runs on each of two 8-core machines.
Runs of one variant differ by up to a factor of two with one producer, and by 20% with four.

| Removed | One producer | Four producers | Decision |
|---|---|---|---|
| Nothing | 1,752, 1,920 | 1,169, 1,138 | |
| Prefetching | 1,866, 1,671 | 1,149, 1,351 | Removed |
| The array of calls in flight, for a map | 1,760, 1,483 | 1,304, 1,266 | Removed |
| The inbox | 2,477, 2,662 | 1,882, 2,271 | Kept |
| Spinning on the mutex | 1,956, 3,627 | 1,155, 1,287 | Kept |
| `batchpool`, for `sync.Pool` | 2,255, 2,557 | 1,063, 1,213 | Kept |
| The tenant snapshot, for `sync.Map` | 1,772, 2,604 | 1,133, 1,185 | Kept |
| The key generator, for `uuid.NewV7` (two runs on the second machine) | 2,592, 2,910 | 1,173, 1,254 | Kept |
| All seven | 6,225, 7,234 | 5,042, 6,016 | |

In the server, a key is now copied beside its append instead of aliased through `unsafe`. The direct conversion of JSON records stays on the strength of
[its earlier measurement](request-paths.md#large-http-requests). So does the use of two methods of gRPC's transport stream, without which a message cannot be
refused before it is buffered. That assertion is now checked.

[commit-latency.md](commit-latency.md) measures these parts in a cluster. It restores the prefetching, and removes the spinning.
