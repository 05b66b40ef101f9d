# Polled streams

An unbatched append took 52 to 80 µs on three nodes, against a limit of 14, and `dense.yaml --tls` needed all of 32 cores.
Each append woke two goroutines of its connection, made a read that found nothing, and ran a batch of its shard's loop alone.

## Design

A stream's reader parks its socket between two frames. The workers of one epoll instance read up to 32 such sockets at a time, prefetch their state, and submit their appends together.
The workers of a queue write the results. No worker waits: a large message, a ping, a debt, a refusal or a full socket resumes the stream's own goroutines, which run the earlier code.

| Question | Choice | Alternative, and why not |
|---|---|---|
| How batches form | One worker, and another for each full batch. The running workers are then always busy, and nothing waits for a timer | A fixed number of pollers at 40% load has batches of 1.5. An interval between polls delays sequential callers. Reasoned, not built |
| How a worker waits | In `epoll_wait`, on a duplicate of the socket. The original is closed | In Go's poller. That wakes a thread for each message, also while a worker runs, and is polled only when a processor is idle |
| TLS | `crypto/tls`, which continues after a timeout. A write only queues what the kernel does not take | `gnet`, `netpoll` and `nbio` own the connection from its start, so gRPC could not share the port, and the waits would need a second implementation |
| The SDK | The same poller, above 64 streams in a process. The caller writes unless a batch is due | Always. One heavy client would lose its three parallel receivers |
| A socket that receives more during its batch | Its reader continues | The worker kept it at first. Busy sockets could then enlarge a batch without bound |
| A callback that blocks | After 2 ms another goroutine continues as the worker | Only the documented rule. One client would stop all others of its process |

## Method

*32 cores* is an AMD EPYC virtual machine that runs nothing else, with tmpfs and TLS. *6 cores* is a reserved part of a busy one. The tables divide `perf record -g` of 2 s by call stack.

**Most steal time was untouched memory.** After 38 GB had been touched, the first run had under 5% and later ones 5 to 37%, with refusals. After 111 GB, no run that printed it had over 0.5%, in two series of six minutes.

## Where the time goes

`dense.yaml --tls --admission none` on 32 cores, at 250,000/s, in µs for each append with its tail. One run each, with 5 and 6 shards and under 5% steal time.

| Nodes | 2c5a5ba7 | Polled | Limit | What remains |
|---|---|---|---|---|
| Reading sockets: kernel, TLS | 4.9, 4.0 | 3.6, 2.1 | 7.6 for both directions | Cache misses on the socket and the cipher's state |
| Writing results: kernel, TLS | 7.7, 2.0 | 7.3, 1.5 | | On loopback, half of the kernel's part is the client's receipt |
| Polling, scheduler, wake-ups | 4.2 | 2.3 | | |
| Decoding, admission, key filters | 11.2 | 9.5 | | About 30 objects of the stream and the tenant, which the last append left in another core's cache |
| Encoding results, accounts | 3.4 | 2.9 | | |
| Event loops | 15.0 | 13.3 | 1.0 | An entry has about 4 appends. Large entries take 4.8 |
| Peer links | 9.4 | 8.1 | 1.5 | |
| WAL | 2.2 | 2.2 | 1.7 | |
| Sort | 5.8 | 6.2 | 2.3 | New pages of tmpfs |
| Key index jobs | 0.7 | 3.5 | | The second profile has a merge |
| Tail: encoding, gRPC, socket | 3.7 | 4.3 | 0.8 | Five copies. Its copy on the loop, about 0.7, is in that row |
| Collector, other | 2.0 | 2.1 | | |
| **Sum** | **76** | **69** | **15** | |
| **Generator** | **44** | **44** | 8 | Writes 16, sending 11, the tail with its verification 6, reads 5, results 4 |

The profile is flat: after `memmove` and the prefetches, no function has 3%. A lookup that reads two objects takes 0.7 µs, so a miss costs about 300 ns when all cores are busy.

## Each change alone

| Change | Measured | Without | With |
|---|---|---|---|
| 626caac6: the node's workers | `unary.yaml --variant sdk`, nodes of one core, one pair | 58.1 µs; 47,000/s | 43.7 µs; 64,000/s |
| | The same on 32 cores with nodes of two. The second build has other changes too | 52.3 µs; 104,000/s | 40.6 µs; 129,000/s |
| | `dense` on 32 cores: node CPU; the payments' p50 | 75.0 µs; 16.9 ms | 69.8 µs; 11.5 ms |
| 0971b02b: the SDK's workers | The generator's CPU at 25,000/s on 6 cores, two runs | 68.2, 68.9 µs | 66.5, 66.6 |
| | `dense` on 32 cores with rounds of 2 ms, one pair: p50, p99, the generator's cores | 10.2 ms, 29.4 ms, 11.8 | 7.9 ms, 30.2 ms, 11.1 |
| 27bb88a4: no map lookup for a sole tenant, and no sweep of an idle client | The same | 66.5, 66.6 | 66.0, 66.0 |
| 061f0492: `ReuseRecords` | The same | 66.0, 66.0 | 64.9, 62.8 |
| | The generator's collections under load on 32 cores | One of 85 ms after 12 s, with a p99 of 150 ms in that second | None in 16 s |
| The last three together | The slowest 1% on 32 cores: ms in the generator, the SDK and the network | 143 | 16, 26 |
| 8b2b61a7: the goroutine of a unary call yields before it runs an idle loop | Two clusters at once on three cores: gRPC, HTTP | 87.8, 103.8 µs | 82.6, 97.5 |
| c34d0807: the generator touches its histograms | Samples above 17 ms in the 200 ms after the warmup | A burst in each of four runs, mostly in the generator and the network | It is no longer among any run's three largest |

## Results

On 32 cores without steal time, one run for each figure unless stated. `dense` ran for 16 s instead of 30.

| Load | Result | Target |
|---|---|---|
| `dense.yaml --tls` | All 250,000/s are stored and tailed. p50 8.6 ms, **p99 25.6, worst tenant 48.4**. 2c5a5ba7 with 5 shards and no admission had 16.9, 107.5 and 164.9 | 20 and 20: **missed** |
| The same at 175,000/s, before c34d0807 | 4.4, 14.8, **27.5** | |
| An unbatched append, nodes of two cores | **40.6 µs** | 40 |
| A tailed record, `live-tail.yaml --variant saturated --node-cores 2`, three runs | **6.5, 6.6, 4.4 µs**. The tail's p99 was 1.2 to 1.8 s, so some tenants were probably still catching up by reads. The tail's code has 2.4 µs of a profile on 6 cores | 4: **missed** |
| `unary.yaml --tls`, in percent of the SDK's rate of 177,000/s | gRPC `Append` 86, HTTP `Append` 82, gRPC `Read` 85, gRPC `LookupKey` 75. An earlier run had 80 and 77 | 70 |
| The same with saturated nodes of two cores, of 129,000/s | gRPC `Append` **59**, HTTP `Append` **65**, at 72 and 66 µs. The SDK's protocol gained a quarter, and they 6% | 70: **missed** |
| 2,700 TLS clients at 75,000/s; node 1 is killed | An outage of 105 ms. The p99 is 141 ms in that second, and 7 in the next | |
| The same; it is paused | 269 ms; 421 and 12 | |
| `production.yaml --tls`, shortened to 30 s | **p99 21.2, worst tenant 27.6, imports 61 MB/s.** The follower's flush has 10.9 ms of the slowest 1%, and replication 6.6 | **Missed**, in the disks' queues |

## What failed

`dense` on 32 cores, one run each. The p99 of equal runs differs by about 5 ms.

| Variant | Node CPU, µs | p50, p99, worst tenant, ms |
|---|---|---|
| None | 63.6 | 8.6, 25.6, 48.4 |
| Rounds of 2 ms | 61.7 | 7.9, 30.2, 52.0 |
| Rounds of 3 ms | 60.7 | 8.4, 25.7, 50.2 |
| 2 ms, and huge pages in all processes | 61.1 | 7.6, 24.2, 38.4 |
| 2 ms, and senders that wake once in 1 ms | 63.4 | 8.4, 28.4, 59.1 |
| 2 ms, huge pages, senders at 0.5 ms, and three shards | 61.3 | 7.3, 21.8, 36.1 |
| An earlier build without admission: none | 63.8 | 8.8, 35.3, 58.9 |
| `GOGC=1500` on the nodes | 66.5 | 11.5, 39.2, 78.3 |
| `--node-cores 6` | 60.2 | 8.6, 46.3, 75.8 |

- The nodes' collections were the first suspect, at 30 to 70 ms each. Without them the tail is the same.
- Longer rounds should have saved 8 µs, by the cost of an entry. They save 2 to 3.
- Batching in a tenant's client was not tried again. At an interval of 1 or 2 ms, Poisson arrivals with this skew give 3 or 8% fewer messages.
- Unary connections on polled sockets, with their own goroutines, saved no CPU: 65.0 against 62.4 µs by gRPC and 81.5 against 79.5 by HTTP, in one pair each.

## What stands in the way

**`dense` fills the machine.** The nodes use 16 of 32 vCPUs and the generator 11. The slow appends come in 40 to 70 episodes, at all leaders at once and in every phase that needs a thread's wake-up.
Replication takes 1.3 ms at 75,000/s, 1.7 at 175,000/s and 3.5 at 250,000/s, and 11.5 in the slowest 1%. So the threads probably wait for processors; the kernel's run queues were not traced.
Sockets and TLS take 35 of the 108 µs of an append with its client, and no other item has over 12. A generator on another machine would free a third of the processors. 400,000/s was not tried.

A unary call at 70% of a saturated stream needs 58 µs. That takes a second entry to admission, timeouts and forwarding for each method and protocol, without a goroutine for the call. It was not built.

## A trace of the slow appends

Two runs of `dense.yaml --tls` at 65f31ef1 on 32 cores, with 9 scored seconds and at most 1% steal time, had a p50 of 6.7 and 6.8 ms, **a p99 of 26.4 and 21.6, and 67 and 44 for the worst tenant**. The target is still missed.
The p99 of single seconds was 15 to 44 ms. Each node ran for 5.1 s in each second, and by `/proc/PID/task/*/schedstat` its threads waited 1.9 s in the kernel's run queues.

The second run had `perf record -g` on the monotonic clock. Its samples were divided into intervals of 5 ms, by whether six or more of the slowest 1.5% of the traced appends were in flight.

| Cores | 1,286 other intervals | 135 slow intervals |
|---|---|---|
| The nodes' garbage collectors | 0.1 | 1.6 |
| The log store's jobs, which are mostly the sort | 1.1 | 2.1 |
| Every other item | | At most 0.1 more |
| All processes | 25.0 | 26.3 |

So the slow appends coincide with collections and sorts, on a machine whose threads already wait for processors. The generator is not the cause: it has about 1 ms of the slowest 1%, and replication 10 to 12.
At a fifth of the rate, no event of a loop took over 9 ms of processor time. Neither cause was removed. `GOGC=1500` did not help in the table above, so collections alone do not explain the miss.
In another series the host took 15 to 57% as steal time, and the same build stored 47,000 to 173,000/s, or all without admission at the lowest steal time.

### Unary calls on saturated nodes

`unary.yaml --tls`, one run each with 3 or 4 scored seconds, in calls/s and percent of the SDK's. The second column has about 6% less work in an HTTP `Read`, by its profile: no reflection for the commit time, and reused buffers.

| Call | Nodes of one core, 272e02a1 | Nodes of two on 32 cores, 65f31ef1 |
|---|---|---|
| SDK | 62,900, at 44.3 µs | 128,000, at 40.9 µs |
| gRPC `Append` | 40,200; **64** | 103,600; 81 |
| HTTP `Append` | 43,100; **69** | 85,100; **66** |
| gRPC `Read` | 45,500; 72 | 124,000; 97 |
| HTTP `Read` | 38,600; **61** | 102,900; 80 |
| gRPC `LookupKey` | 46,300; 74 | 82,200; **64** |
| HTTP `LookupKey` | 37,600; **60** | 79,900; **62** |

The two machines disagree by up to 25 points on paths that did not change. The lookups read their keys from sorted runs, which takes 11% of the nodes' time. The other profiles are flat.
