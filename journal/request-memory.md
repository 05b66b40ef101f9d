# Bounding the memory of requests

## Problem

The engine bounds what it has queued, but three things sit outside it: messages that gRPC has received, appends that are decoded and not yet answered, and responses that a client does not read. Each can be 16 MiB, and one tenant must not be able to use up what the others need. The options below were rejected by reading grpc-go 1.85, not by measurement.

## Receiving

| Option | Result |
|---|---|
| Generated unary handlers | gRPC buffers the whole message before the handler runs, so 300 waiting imports are 4.8 GiB. |
| Reserve the largest size before `RecvMsg` | A point append would wait behind its own tenant's imports for that reservation. |
| Read the 5-byte message header first (chosen) | The size selects the point or the bulk budget, and the first bytes name the tenant that pays. |

The choice depends on two methods of grpc-go's transport stream, `ReadMessageHeader` and `Read`, which are exported but not part of its stable API. Every append test fails if an upgrade removes them.

## AppendStream

Appends alias the received message, so one queued append keeps the whole message in memory. Counting whole messages against the stream's limit would let one throttled tenant's queued appends stop the stream for everyone. Instead each append is counted alone, and once the node's aliased messages reach 64 MiB, new appends are copied.

`go test -run xxx -bench SubmitBatch -cpu 2 ./internal/server` decodes, validates, authorizes, digests and submits messages of 64 appends of 1 KB. Three runs on an AMD EPYC took 607, 567 and 576 ns per append, with 4 allocations per message. That leaves out gRPC's receive and send, and the message's buffer.

## Responses

`SendMsg` returns once a message is queued, so releasing its memory there bounds nothing. The server passes a buffer with its own pool, and releases the reservation when gRPC returns the buffer. gRPC cannot drop a queued message, so a client that stalls while other reads wait loses its connection.

A forwarded `Tail` could relay the leader's stream, but then each stalled client also holds a window of records between the nodes. The entry node instead asks the leader only to signal new records, and reads them when its client is ready. That costs a second round trip per wake-up.

One run on 3 nodes with TLS and `GOMAXPROCS=2`, on a machine with other load: each node had 1,000 tails of 1 MiB appends that never read. Peak RSS rose from 41, 35 and 34 MB to 196, 61 and 62 MB. Meanwhile 300 appends of another tenant each reached a tail on every node, across 6 leader transfers, in 24 ms at worst.

## What went wrong

A node restarted right after SIGTERM failed with "data directory is in use". The old process already showed as a zombie, probably while its other threads were still ending. The daemon now retries the lock for a second.

[tenant-gate.md](tenant-gate.md) replaces the per-stream limits of this entry.
