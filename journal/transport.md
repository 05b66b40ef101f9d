# Peer transport and event loop

## Problem
CPU goes to wake-ups and system calls rather than bytes, and one goroutine per node runs all state machines. The
transport must batch, keep work off that loop, and notice a dead connection well before TCP does by default.

Unless stated, figures are three alternating runs of `go test ./internal/transport -bench . -cpu 4`, with two nodes
in one process on loopback, on a shared 32-core AMD EPYC virtual machine. CPU covers both nodes, the 64-byte
answer, the garbage collector and the runtime's spinning. The same code varies by about 25% between runs.

## Who writes to the socket
The chosen design queues references to the caller's buffers. One goroutine per peer and class computes the
checksums and writes everything queued with one `writev`. The alternative (commit f743b1e) wrote small frames from
`Send` with a non-blocking `write` whenever the connection was idle, to save a wake-up.

| | Writer goroutine (chosen) | Direct up to 16 KiB | Direct up to 128 KiB |
|---|---|---|---|
| 1 KiB round trip, idle, µs | 120, 117, 119 | 126, 110, 95 | 103, 109, 98 |
| Time in `Send` for that frame, µs | 1.2, 1.3, 1.2 | 35, 30, 29 | 28, 30, 26 |
| 64 KiB round trip, idle, µs | 217, 206, 239 | 215, 198, 192 | 204, 201, 195 |
| 1 KiB frames, 64 in flight, MB/s | 273, 247, 243 | 62, 54, 55 | 66, 46, 66 |
| CPU per frame in that run, µs | 5.4, 5.8, 6.2 | 45, 52, 50 | 42, 59, 42 |
| 64 KiB frames, 64 in flight, MB/s | 1,008, 914, 1,006 | 818, 812, 732 | 968, 755, 830 |

Wrong guess: that the wake-up costs as much as the write. The direct write saves 10 to 20 µs of a round trip, but a
loopback write runs the receiver's TCP stack too and holds the loop for 30 µs. Under load it also prevents
batching: the connection is always idle again after a direct write, so each frame gets its own system call.

## Receiving
A connection has one reused buffer (256 KiB for Live). One read yields many frames, each copied into an allocation
of its exact size, so a retained Raft entry does not pin its neighbors. At most one event per connection is in the
loop's queue. Both options below were measured on commit f743b1e.

| 64 KiB frames | MB/s | CPU per frame, µs |
|---|---|---|
| Copy out of a 256 KiB buffer (chosen) | 818, 812, 732 | 218, 223, 243 |
| 4 KiB buffer, large frames read in place | 807, 707, 812 | 202, 220, 203 |

The difference is within the noise, and the large buffer also batches small frames. The allocation per frame
remains. Pooling would need the handler to return its frames, and was not tried.

## TLS
`crypto/tls` makes one system call per 16 KiB record, so a 128 KiB buffer sits below the session in each direction.
Measured on commit f743b1e:

| 64 KiB frames over TLS | MB/s | CPU per frame, µs |
|---|---|---|
| Buffered socket (chosen) | 591, 575, 569 | 301, 323, 329 |
| Unbuffered socket | 505, 502, 554 | 371, 370, 335 |

## Dead connections
A killed process closes its sockets, so its peers learn at once. After a power loss or a partition nothing arrives,
and TCP retransmits with exponential backoff. `TCP_USER_TIMEOUT` of 1.5 s closes such a connection, and dials with
a 1 s timeout follow. Application pings were not built: they cost wake-ups on idle connections.

Two processes in network namespaces joined by a veth pair, with a frame every 20 ms. The receiver's address was
removed, which drops packets silently, and then restored. Time from the restore to the next frame, one run each:

| Partition | 0.5 s | 4 s | 7.5 s | 15 s |
|---|---|---|---|---|
| Kernel defaults | 28 ms | 722 ms | 5.8 s | 11.6 s |
| `TCP_USER_TIMEOUT` (chosen) | 37 ms | 152 ms | 285 ms | 1.2 s |

The timeout also ends a connection whose receiver has been paused with a full socket buffer. When it resumes, it
sees a disconnect from a live peer, so a disconnect is a hint and never proof.

## Timers
An idle Go process on Linux waits in `epoll` with a timeout in whole milliseconds. That would double a modelled
1 ms round trip, and stretch every short timer of the loop. `internal/precisetimer` also arms a timerfd that the
runtime's poller watches, which needs no extra goroutine.

| Lateness of a 200 µs timer | p50, µs | p99, µs |
|---|---|---|
| `time.Timer` | 932, 919, 930 | 1,069, 1,007, 1,078 |
| With a timerfd (chosen) | 59, 44, 67 | 195, 165, 163 |

With a modelled delay of 500 µs each way, a round trip takes 1,262, 1,258 and 1,223 µs, of which about 120 µs is the
real one. 64 KiB frames still reach 1,076, 1,039 and 874 MB/s.
