# Refusals of connections without a token exceed their memory

**Found by** a model that tested the [direct path](../direct-path.md).

**Symptom.** 1,000 connections each sent 3,000 calls without a token, read nothing, and disconnected. At `--memory-limit 512MiB`, the peak RSS was 469 to 730 MiB in three runs.

**Causes.**

1. A closed connection waits for no processor time. Each still had 1,400 calls in its read buffer, and gRPC refused them all at once: 4.6 GB of allocations within seconds.
2. grpc-go stops reading only at 10,000 unsent refusals or acknowledgements. Only an experimental environment variable changes that.
3. A header list of 16 KiB in small fields is decoded twice. Four such calls on each of 1,000 connections reached 303 MiB.

**Fixed.** The first: `streamTable` passes on no frame of a closed connection. In one pair of runs each, the peak fell from 469 to 203 MiB, and with 4,000 connections from 405 to 265.
The test is `TestBufferedFramesOfAClosedConnectionAreNotRead`.

The second: `directgrpc` passes an empty `SETTINGS` frame to grpc-go after each 32 frames, and reads nothing while two are unacknowledged. grpc-go answers in order,
so its queue has at most 64 refusals or acknowledgements, whatever has caused them. The tests are `TestUnreadRefusalsFitTheMemoryOfAConnection` and those of `pacing_test.go`.

| Alternative | Why not |
|---|---|
| Read nothing while a write blocks | grpc-go takes one element of its queue for each `DATA` frame, so a slow download would let the queue grow between two writes |
| Count refused streams | It misses the acknowledgements of `PING` and `SETTINGS`, and the resets |

A write can wait for a `WINDOW_UPDATE`, which only a read delivers. The reads then continue. That state needs direct responses, and so a valid token.
At first the connection closed after 1,024 frames other than `DATA`. A tester found that a stock client sends that many before its `WINDOW_UPDATE`: of bursts of 4,000 calls of grpc-go
on one connection, 77% failed on loopback and 98% with a round trip of 40 ms, and none with c141ecf. Further frames now reserve 512 bytes each of the token's `unread_bytes`.
If that is refused, [so are further calls](refusals-before-window-update-close-connection.md). Other frames then close the connection, as do 5 s without progress.

The third cause makes only garbage, and has not exceeded the limit.
