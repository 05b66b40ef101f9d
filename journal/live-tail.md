# Live tails

A tail that kept up cost more than the appends that it delivered: 20 to 40 µs for each record, 8 to 11 of them on the event loop. Nearly each record was its own page,
with a watch, a read, several goroutine hand-offs and a message. A forwarded position also held a call at the leader, which it renewed every 2 s with a read, or polled.
The limit is 0.8 µs: a copy, a checksum, AES-GCM and the socket, if many tenants share a write.

## Design

The leader passes each point append to its tenant's subscribers as it applies the entry. One goroutine of the stream encodes what has arrived, for all tenants.
**Everything else ends the subscription**, and the position continues with the reads that existed before. So trims, moves, epochs, deletions, the archive, bulk appends,
the 100 ms rule and debts of processor time have no second implementation. For that reason the change deletes less of `tail.go` than it adds beside it.

| Question | Choice | Alternative, and why not |
|---|---|---|
| Copy on the loop, or retain the entry | Copy into chunks of 32 KiB: 0.5 to 0.8 µs on the loop in all | A reference to 1 KB pins an entry of up to 256 KiB, so a stalled stream would need a second goroutine that copies. Not built |
| Many tails of one tenant | Eight get copies, and the others read | 1,000 streams could take 32 MB of copies in one event. Reads wait in the tenant's share |
| Memory | One free chunk, then `response_bytes` while half is free, up to 8 MiB. A batch that is unsent for 1 s discards the queue | Without the discard, an idle stalled stream keeps its reservation until a reader has waited for its eviction |
| Rejoining | After a read, the shard supplies up to 256 KiB that have committed since, from memory | Without it, a tenant that commits in each round of the loop is never at its end when the subscription arrives. Reasoned, not measured alone |
| Forwarding | One relay stream for each pair of nodes, whose receiver feeds the same queues and never blocks | A `Tail` at the leader for each client needs a call and a window of 4 MiB for each, and cannot add a position |
| Encoding | The generated code, on reused messages | A hand-written encoder could save a part of 0.45 µs |

The relay keeps two checks of the forwarded read. The leader ends the subscriptions of a revoked token, so a node with stale metadata learns of it.
A probe passes each of the leader's loops twice a second, and 2 s of silence end the relay. Watches remain for a leader of c141ecf, one that refuses the relay, and the wait for a leader.

## Measurements

Three nodes and the generator shared five cores, with TLS and data on tmpfs. Other work kept the machine's load between 25 and 115 on 32 cores, which made everything up to 1.7 times slower.
`node_cpu_us_per_tailed_record` then varied from −3 to 13 µs between equal runs. So the figures are the profiles' samples in the tail's code, gRPC's transport and the engine's
reads or deliveries, for each received record. They omit the scheduler and the collector. Runs alternate, and each is listed.

| Load, and build | Nodes, µs | Of that on the loops | SDK, µs |
|---|---|---|---|
| `live-tail.yaml --variant saturated`, before | 11.7, 12.1, 11.0 | 4.8, 4.9, 3.9 | 10.9, 5.2, 4.6 |
| Subscriptions alone, with the earlier SDK | 4.6, 5.3, 4.2 | 0.7, 0.8, 0.5 | 5.0, 5.6, 4.8 |
| With batched responses | 4.8, 4.9, 3.9 | 0.7, 1.3, 0.6 | 3.4, 2.7, 2.3 |
| A later series: that build | 5.8, 5.3, 3.9 | 1.0, 1.5, 0.7 | 4.4, 3.9, 2.5 |
| With prefetches in the sender | 4.4, 3.2, 3.1 | 0.6, 0.6, 0.5 | 3.1, 2.9, 2.4 |
| A last series at a load of 35 to 45, before | 10.8, 9.4, 11.9 | 2.8, 3.0, 5.3 | 3.8, 3.7, 4.4 |
| With all changes | 3.8, 3.9, 3.6 | 0.8, 0.8, 0.7 | 2.6, 3.0, 2.4 |
| One pair at a load of 25, before; with batches | 9.1; 2.7 | 2.9; 0.5 | 4.4; 1.6 |
| 20,000/s, modelled fsync and round trip of 1 ms, before (one run) | 39.7 | 10.8 | 22.6 |
| With batches | 16.6, 15.6, 14.5 | 2.2, 2.4, 2.1 | 16.4, 17.2, 11.6 |
| `dense.yaml` at 20,000/s from 900 clients, before | 34.0, 33.3, 20.0 | 10.7, 10.5, 5.8 | 14.7, 16.1, 7.8 |
| With batches | 12.2, 7.4, 9.3 | 2.0, 1.4, 1.2 | 11.6, 5.4, 6.0 |
| Forwarded, without batches, at 5,000/s with those delays, before | 363, 371, 358 | 12, 14, 15 | |
| With the relay | 60, 70, 96 | 6, 6, 8 | |

- In the last series, `node_cpu_us_per_tailed_record` was 10.5, 12.9 and 14.0 before, and 4.5, 5.6 and 6.7 after. So by that figure the target of 4 µs is not met on this machine.
- Before, a saturated tail was cheaper than 20 µs only because it lagged, with a p99 of 0.5 to 3 s in the first series. With batches it was 60, 487 and 38 ms.
- Batched responses save the client half, and the node nothing measurable: gRPC already joins queued messages into one write.
- The prefetches halve the conversion of appends to messages: from 0.40, 0.58 and 0.48 of the time of gRPC's writer to 0.23, 0.33 and 0.24. That is about 0.4 µs. The rest of that row's gain is the machine.
- The forwarded tail's p99 fell from 44, 72 and 63 ms to 6, 9 and 10. An idle one makes no read, and its node sends two probes a second to each leader.
- `dense.yaml` missed its p99 of 20 ms in every run on these cores: 173, 61 and 1,286 ms before, and 31, 91 and 317 after.
- `neighbor -node-cores 1` with 2,000 connections: the worst p99 beside `tails-unread` was 18, 20, 36 and 44 ms before, and 45, 20, 22 and 71 after, so both builds fail.
  The later build also has other changes, and admitted 40% more of those calls. In one run each, `tails-and-write` went from 21 to 9 ms, and `forwarded-tails` from 36 to 11. With 32 connections both builds pass all three.

**Below saturation the cost is that of a write**, with its wake-ups and system call, shared by the few records of one entry. It falls as the load rises.

## What failed

A minimum interval between the batches of a busy stream should have made those writes rarer. With 1 ms the nodes needed 17.1, 15.2 and 12.2 µs at 20,000/s, and with 2 ms 17.3, 11.5 and 11.2,
against 16.6, 15.6 and 14.5. A version that also paced alternating tenants needed 12.6 and 14.4 against 12.9 and 12.2, on a busier machine. The median latency rose by up to 1 ms.
The commit "Try a minimum interval between the batches of a busy tail" has that version. It may be worth another trial on an idle machine.

## What remains

Of 2.7 µs, gRPC's writer has 0.9, the sender 1.2 and the loop 0.5. More than half of the writer's part is `write`, because crypto/tls makes a system call for each record of 16 KiB.
A ninth tail of one tenant, and a tail whose commits take over 100 ms, cost as much as before.

## Review

A separate load on real processes, at `--memory-limit 256MiB`, compared every tailed byte, header and offset at each node through kills, pauses, partitions, transfers and moves, beside slow and stalled tails.
It also ran with the race detector, and with one node of c141ecf. It found no gap, repeat or wrong byte. Deletion with re-creation, revocation and expiry ended idle tails before the next record, and a trim did not.
With 400 stalled tails on each node, the peak RSS was 250 MiB, and 248 at c141ecf. A tenant's 80 stalled tails delayed its own other tails by up to 15 s in both versions, while they waited for `response_bytes`;
a tenant without any, on the same relays, never waited 2 s. Not tried: recoveries, restores, archived logs, time cuts through a relay, and thousands of tenants.

## On idle cores

`live-tail.yaml` passed at bc529491 on 8 idle cores, in one run: 75,000 records/s at a p99 of 3.3 ms. `node_cpu_us_per_tailed_record` was −2.2 µs, beside 64 µs for each write.
So an open loop below saturation cannot resolve a few microseconds, and the target is still unproven.

## A tail that starts behind

`live-tail.yaml --variant saturated` had a tail's p99 of 1.2 to 1.8 s. By the second, on 32 idle cores, it was 0.2 to 0.8 s for the first 6 s, and then 18 to 27 ms. So the figure was the start, which outlasted the warmup.
On nodes of one core, a temporary build counted why subscriptions ended. No debt, full queue or commit above 100 ms ended one in the steady state. The reads were those of positions that had never reached the end of their logs.

1. **Each position doubled its own page** from 32 KiB, and waited for all other positions of its stream at each step. The size is now the stream's. A client that never reads still starts at 32 KiB.
2. **A stream of under 64 positions had one worker**, and the workload's have about 62. Storage ends a page of scattered appends at about 100 KB, so that worker read about 60,000 records/s, little more than was appended.
   All positions stayed equally far behind. A stream now has a worker for each 8 positions instead of 32, and still at most 8.

| Change alone, on nodes of one core | Catch-up before, s | After, s |
|---|---|---|
| 1, with about 62 positions in each of 12 streams, after 2 s of writes | 3.55, 2.55; 1,405 reads at one node | 1.60; 310 reads |
| 1, with 62 positions in each of 3 streams, after 1 s | Not within 8 s | Not within 8 s |
| 2, in that case | Not within 7 s; 2.65 | 3.50; 2.40 |

The first cause was taken for the only one. On 32 cores with nodes of two, and 7 scored seconds:

| Build | The tail's p99, ms | `node_cpu_us_per_tailed_record` |
|---|---|---|
| 858226d1, on two machines | 451; 15 | 5.8; 3.3 |
| With the first change and `batchingSession` | **1,028; 1,221** | 4.1; 2.7 |

Both runs of the later build had about 1% of the records in a stream that stayed behind, and the runs are too few to say whether larger pages made that more likely. **The second change has not run on 32 cores.**
The tail of `dense.yaml` does not lag: its p99 was 18 and 15 ms.

A commit above 100 ms still ends its group's subscriptions, and costs each tenant a read. Keeping them through one read barrier was not built.

## One system call for several TLS records

A write of 32 KiB of frames was three records, the last of 18 bytes, and so three system calls. Three alternating runs of the saturated variant on nodes of one core, whose speed varied by half.
So each figure is the profile's samples in gRPC's writer and `directgrpc`, in percent of the nodes' work outside the tail.

| Build | Writer, % | Verdict |
|---|---|---|
| Before | 12.2, 11.3, 12.2 | |
| `batchingSession` | 10.1, 10.9, 9.6 | Kept: about 0.3 µs of a record's 3.3 to 3.9 |
| Also the library's goroutine writes a full queue, instead of a worker | 9.1, 11.2, 12.8 | No gain |
| Also a queue of 64 KiB instead of 24 | 7.5, 9.1, 8.0 | 0.3 µs more. Not kept, because each stalled connection would hold 48 KiB or more outside every pool |
