# Work that a tenant caused and was not charged for

## Problem

The [tenant gate](tenant-gate.md) charges estimates. This review read the serving path for requests whose real cost is far above their estimate, and added a
behavior for each to `internal/tools/neighbor`. The payer now also times reads, and calls through a follower.

Each figure is one run of 6 to 10 s: three nodes with `--memory-limit 1GiB` and both clients on one 8-core virtual machine, on tmpfs unless stated. These machines
are noisy (up to 28% stolen time), and the payer's append p99 alone was 1 to 11 ms. Admission and storage changed meanwhile, and the first eight rows landed together,
so only large differences mean much.

## Findings

The payer's append p99 in ms, beside 32 connections unless stated.

| Behavior | Cause | Change | Before | After |
|---|---|---|---|---|
| `http-read-records` | 65,536 empty records repeat an escaped key and headers: 64 KB become 200 MB of JSON in one growing buffer | The response is written and charged in pieces | 1,038, and an election | 10 |
| `http2-settings` | A socket read has 3,600 frames that reach no handler | Frames are counted and charged | 592; 4,470 and failures with 2,000 | 4; 6 |
| `http2-zero-window` | gRPC keeps an ended call until its response is written, and buffers 2 MiB for it | Such a call needs a reservation | 157, RSS 2.1 GiB | 3, 436 MiB |
| `http-elements`, `http-query` | `protojson` and query parsing cost ten or more times the estimate, and hundreds of calls started before one was charged | They wait for their own work first | 144, 22 | 15, 2 |
| `stream-nested` | `protowire` skips 10,000 nested groups by recursion | Groups are malformed | 55 | 3 |
| `forwarded-resolve` | A tenant's own `ResolveKey` or short timeout gave `UNAVAILABLE`, so the forwarding node dropped the whole group's route | The refusal names the leader, and holds only its tenant | 165, and reads 2,167 (forwarded) | 5, 5 |
| `read-canceled` | A canceled read released its reservation and paid nothing, while storage went on | The engine's answer releases and charges | 3.5 cores | 2.2 cores |
| `tails-padded` | A call kept its request of 2 MiB after the reservation ended | It lasts as long as the call | RSS 468 MiB after 6 s | 229 MiB |
| `read-records` | A page of 50 MB grew by copies, which cannot be preempted | Buffers of 256 KiB | 71 | 2 |
| `stream-after-key`, `stream-old-keys`, `stream-mismatch` | Admission charges only what it stores | 25 µs for each other result | 28, 30, 18 | 3, 5, 4 |
| `archive-search` | Searches and unused read-ahead decoded blocks for free | Each download waits for the tenant's processor time | 17, 5.2 cores | 2, 1.7 cores |
| `disk-read-1k`, on a disk | The payer's small reads queued in the pacer | Small reads start ahead of large transfers | Reads 2,599 | Reads 4 to 6 |
| `stream-old-keys`, on a disk | One log had all 64 concurrent lookups | 16 for one log | 88 (19 alone) | 17, 26, 37 (5, 10, 5 alone) |
| `http2-abandoned`, 2,000 connections | A connection that the table had replaced kept its buffers and its turn for processor time, without a bound | Its wait ends | 320, 342; RSS up to 1,023 MiB | 33, 129; 482 MiB |
| `sdk-one-key`, 2,000 clients | The same: their sockets exceed the table | The same | 53, 237, 299; 761 MiB | 11, 19; 364 MiB |

## Streams of small appends

The payer's slow appends came in bursts. A socket read was charged 90 µs and could hold 600 appends, the loop's work for them was not charged, and no stream waited
before it submitted. An admitted append now costs 5 µs and its bytes, and a stream waits for that debt. If it waited in the sockets' queue, gRPC would buffer 2 MiB for each
stream, so it tolerates a larger debt than they do. Append p99 on two machines each, old and new in turn:

| Behavior | 32 connections, before | After | 2,000 connections, before | After |
|---|---|---|---|---|
| `stream-empty` | 30, 23 | 11, 7 | 11, 18 | **22, 32** |
| `stream-1k` | 40, 34 | 13, 12 | 13, 29 | 7, 11 |
| `stream-60k` | 39, 37 | 17, 30 | 8, 16 | 6, 10 |

One case became worse, for a reason that was not found. By the estimates, a tenant's token is now limited to about 170,000 appends/s of 1 KB on 8 cores.

## Wrong guesses

- Floods of empty frames seemed to hold the payer at 1.3 to 2.3 s beside an idle leader. The kernel reported TCP memory pressure, and it ended when the neighbor's own
  send buffers were limited. Receive buffers at a node are still outside `--memory-limit`.
- 2,000 connections are not the worst case: most are refused, and those refusals use up the tenant's processor time. Run with `-connections 32` too.
- Charging measured time would need no estimates, but Go has no clock of a goroutine's processor time, and elapsed time charges a tenant for being descheduled. It was not built.

## What remained

[Processor isolation](processor-isolation.md) continues from here.

In a run of 68 behaviors at both connection counts, before the last change of the first table, no call of the payer failed and the largest RSS was 760 MiB. These had a p99 of 20 ms or more in one of its
five kinds of call (alone: 4 to 12). The figures are the append's p99 and the worst.

| Connections | Behaviors |
|---|---|
| 32 | `stream-60k` 53/54, `forwarded-append-1m` 18/37, `stream-unread` 21/33, `stream-1k` 19/29, `upload` 18/28, `append-1m` 20/28, `read-padded` 14/26 |
| 2,000 | After that change: `http2-abandoned` 129/152, `sdk-one-key` 19/38. Before it: `stream-pipeline` 32/48, `stream-empty` 26/45, `stream-unread` 24/41, `read-1m` 28/38, `stream-headers` 29/38, `disk-search` 19/35, `upload` 11/32, `read-forwarded` 9/31, `stream-old-keys` 20/31, `http-elements` 18/30, `http-read-16m` 3/30, `stream-60k` 21/29, `http-query` 21/29, `read-canceled` 8/26, `append-and-resolve` 18/23, `stream-1k` 19/23, `append` 9/22, `read-padded` 8/21, `http-append` 16/20, `tails-unread` 14/20 |

- In an earlier run, floods of stored bytes left the machine under 10% idle: three nodes each gave the tenant a quarter of the same 8 cores, and replication is not charged. Traces
  showed garbage collection assists of 5 to 60 ms, which no account covers.
- A handshake precedes its token, so nothing paces a tenant that abandons connections. Pacing `accept` would delay the new connections of every tenant, and was not built.
- Forwarded reads of all tenants share one connection to the leader.
- By the code, not measured: searches by time or offset share one FIFO queue; one slowly received response can hold three quarters of `response_bytes` for about a
  minute, which delays other tenants' responses above 16 MiB; and an upload of 32 KiB each 5 s pins the WAL for 40 minutes.
