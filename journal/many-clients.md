# Thousands of clients

`dense.yaml --tls` sends 250,000 appends/s from 2,700 clients, and tails all of them. On 32 cores it stored 53,000 to 120,000/s, refused over 500,000 payments, and had outages of seconds.
Separately, a change of leader under thousands of TLS clients had caused outages of 2.5 and 32 s.

## Method

*32 cores* is a quiet AMD EPYC virtual machine with tmpfs, 14 or 15 s for each run, and three runs of each build in turn. *8 cores* and *4 cores* are a part of a busy one, shared by the nodes and the generator.
There, `perf record -g` was split by second and by call stack, and a temporary build counted the SDK's dials, probes and searches in each second.

## Four causes of the collapse

1. **The generator starved its own sockets.** Each client had a sender with a timer and a timerfd. Go polls the network only when its run queues are empty, or every 10 ms for 128 events,
   and expired timers kept the queues full. So it sent on schedule and read results seconds late. Ten senders now serve all clients, with the same Poisson arrivals.
2. **Late results made every client suspect its node.** After 150 ms a client asks another replica, on a new gRPC connection. On 8 cores those handshakes took up to 2.5 cores, and so kept the results late.
   A node that answers any client of the process now counts as answering all of them.
3. **The processor gate can sustain a debt.** This one follows from the prices, and its fix showed no gain in this workload. A tenant in debt lost its live tail, whose reads cost 100 µs or more for each page instead of about 4 for each record.
   [A false saturation](processor-isolation.md#true-prices) could then multiply the price by four, while the nodes used half of their cores.
   A subscription now ends only at a debt of 250 ms. The tenant's appends wait for a smaller one, and they are what the subscription delivers.
4. **Admission did not let the rate grow.** Each leader needs 105 MB/s, above `point_capacity`, and the in-share rate grows only while commits take under 8 ms. The median from a proposal to its tail was 10 ms.
   The balancer sees only admitted load, and made about 30 transfers in 14 s. This entry changes neither.

| 32 cores | Admission | Stored, 1,000/s | Refused, 1,000s | Longest outage, ms | Tailed, 1,000/s |
|---|---|---|---|---|---|
| 97e72d84 | fair | 88, 72, 42 | 610, 578, 794 | 3,641, 5,008, 3,963 | 26, 0, 0 |
| With the fix of cause 1 | fair | 87, 119, 102 | 800, 582, 817 | 78, 128, 156 | 87, 119, 102 |
| 97e72d84 | none | 44, 107, 216 | 575, 232, 51 | 3,694, 5,801, 1,600 | 0, 9, 6 |
| With those of 1 and 2, and of the next section | none | 218, 228, 217 | 34, 51, 72 | 226, 138, 69 | 207, 184, 171 |
| That build, in a later series | none | 185, 237, 227 | 208, 40, 59 | 2,044, 95, 145 | 46, 190, 183 |
| With that of 3, and the caller's write below | none | 218, 235, 218 | 56, 31, 81 | 346, 148, 97 | 156, 236, 173 |

**The workload still fails.** Goodput levels off, but the median is 30 to 100 ms. The nodes use 16 cores, or 66 to 73 µs for each append with its tail, and the generator uses 10 to 11 of its 12 processors.
Probably the busiest tenants then exceed what their windows carry at that latency. One of the generator's four tails also had the busiest quarter of the tenants, or 63% of the records; they now take the tenants in turn.
That change alone, at 200,000/s without admission:

| Tails | The payments' p50, ms | Their p99, ms | Refused |
|---|---|---|---|
| Consecutive tenants | 338, 11.6, 13.0 | Infinite, 76, 72 | 43,274, 0, 0 |
| In turn | 8.4, 8.3, 8.5 | 58, 61, 61 | 0, 0, 0 |

The first run was the machine's first, so it touched its memory for the first time. It also had 67 transfers away from slow nodes, so it is no measure of the change.
The p99 of single seconds ranges from 17 to 88 ms. Those spikes were not traced; checkpoints and sorts are the first suspects.

Steal time was up to 28% in the first two rows, up to 21% in the first run of the third, up to 15% in the first runs of the last two, and under 7% otherwise. The 216 is a backlog that drained after 10 s with almost nothing stored.

The wrong guesses were garbage collection, which took 2 to 4% of the nodes' time, and elections: no append ended with `LEADERSHIP_LOST`. An append allocates almost nothing. Most of a node's 30 MB/s is Raft's messages, for each round.

## A change of leader

3,000 TLS clients send 12,000 appends/s, with modelled delays of 1 ms, on 4 cores. Node 1 gets a fault for 6 s. About 1,120 clients must move.

| Amplification | Change |
|---|---|
| While a stream's handshake was queued at the new leader, the client probed that node on a second connection, and asked a replica on a third | The handshake is the probe, and no lookup starts before it has ended |
| After a kill, the client made one or two gRPC connections for lookups, each about 1.8 times the cost of a stream, and then the stream | It opens the stream to a random replica. A follower's refusal names the leader. That takes 1.5 streams on average |
| After a replica had named the successor of a silent leader, the client searched again | It uses that answer |
| The handshakes delayed all clients of the process, which then suspected healthy nodes | Cause 2 above |

The payments' p99 over the run, in ms, and the gRPC connections that the clients dialed, with redials of the dead node. One run each:

| Build | Slow disk, so 6 transfers | Kill | Pause |
|---|---|---|---|
| Before | No recovery: 40,733 unsent; 5,500 | 1,876; 10,300 | 2,327; 3,300 |
| The first three changes | 158; 35 | 2,392; 17,700 | No recovery: 12,508 unsent; 4,800 |
| All four | | 803; 100 | 1,810; 1,900 |
| Before, again | No recovery: 23,198 unsent | 2,163 | |
| All four, with the caller's write | 311; 100 | 573; 30 | 1,368; 1,200 |

The first three alone made a kill worse: the streams no longer took turns with the searches, so 1,700 handshakes overloaded the generator at once.
The fourth helps only clients that share a process. Clients in separate processes do not share that overload, but were not measured.
A paused leader still costs each client a gRPC connection, because only another replica can tell a pause from a slow commit.

Not built: lookups as frames of the append stream would save that connection, but need a negotiation with c141ecf and a timeout for idle streams.
TLS session resumption saves the certificate check but not the key exchange, and its tickets would have to be shared between nodes.

## Processor time

The profiles are flat. On 8 cores at 62,000/s, a node's time goes to result writes (15%), socket reads (11%), the event loop (23%), decoding and admission (9%), the sort (8%), peer links (10%),
the tail (7%) and Go's scheduler (7%). Most of each is the kernel's TCP and cache misses on the state of a connection.

| Change, alone | Result on 8 cores, two runs each | Verdict |
|---|---|---|
| The caller writes an append that is alone on its stream, and the sender waits on one channel | At 50,000/s, sending took 1.13 cores instead of 1.27, which is 6% of the generator. The median fell from 22 and 23 ms to 16 and 19, and the send lag's p99 rose from 17 to 22 and 32 | Kept |
| A client of one tenant spaces its messages by a quarter of its queueing delay above 10 ms (c1f64e87) | At 100,000/s, 53 and 54 µs on the nodes against 51 and 54, and the same generator | Failed. Backlogged sockets and run queues already batch |
| A round waits up to 4 ms while several are uncommitted (ff49f270) | `cpu-overload` on nodes of one core: 18% fewer flushes, and 100,000 and 96,000/s against 102,000 and 94,000 | Failed |

The target of 40 µs for an unbatched append is missed. `unary.yaml --variant sdk --tls` took 80 and 77 µs on these busy cores, against 87 and 84 at 97e72d84, with other changes of the same hour.
Nothing here lowers the cost of a live tail on the nodes.

## Overload

Nodes of one core stored 151,000/s in `capacity.yaml`. At twice that demand, one run each of `cpu-overload.yaml`:

| Admission | Stored | Node CPU for each write, µs | The payments' p99, ms |
|---|---|---|---|
| none | 92% | 21 | 248 |
| fair | 59%; later 66 and 71% | 31; 28 and 26 | 42; 91 and 131 |

The refusals are not the cost: they happen in the clients' windows, and are in both rows. The loss comes with admission's smaller rounds and queues, and longer waits between rounds did not recover it.
At three times the capacity of two cores, the generator was the limit: 4 processors refused about 500,000 appends/s, and the nodes were two thirds idle.

[polled-streams.md](polled-streams.md) continues with the cost of an append.

## Review

Sixty TLS clients of one process, built with the race detector, each sent one append at a time. They canceled a quarter of them within 2 ms, overwrote the buffer and repeated the key, and were sometimes replaced by new clients.
Through nine kills, stops, pauses and disk stalls, all 43,482 appends had the expected offset and data, and the slowest took 0.75 s. `fairlog check --tls` with 48 clients and the race detector on both sides passed for 100 s. Neither found a race.

By the code, a client whose stream to a paused leader is still connecting asks no other replica, so it waits for `SilenceTimeout`. Not tried: partitions of only some clients of a process, and load balancers.
