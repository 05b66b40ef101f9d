# Where a commit's time and CPU go

## Problem

Twelve nodes at 300,000 writes/s had a median of 2.5 ms against the roofline's 0.8, and used 60 µs of CPU per write. On modelled disks the p99 was 17 ms.
Nobody had traced a commit. The suspects were its twelve goroutine handoffs and its two batching waits.

## Method

A *quarter* of a workload is 3 nodes and a quarter of the load on one 8-core AMD EPYC virtual machine, with tmpfs. The speed of such a machine changes by a factor of two within minutes.
So variants were switched every 330 ms inside one run, in all processes at once, and each figure is the median of its 9 to 19 periods. Only rows of one block compare.
Differences under 10% in latency or 3% in CPU are noise. Times per append are medians over batches, and repeat within 3%.

Each stage recorded the time since the append's `first_sent_time`, which the processes of one host can compare. That instrumentation and the rejected variants were patches, and are not in the repository.

## The budget

Means in ms, at bfc2fd0, without steal time.

| Stage | 2,000/s | `twelve-nodes` | `hollowmere-modelled` |
|---|---|---|---|
| The generator is late | 0.08 | 0.17 | 0.20 |
| Waiting for the SDK's next batch | 0.02 | 0.29 | 0.56 |
| Socket, wake-up and decoding | 0.10 | 0.19 | 0.27 |
| Key filters, and waiting for the loop | 0.01 | 0.08 | 0.15 |
| Waiting for the next round | 0.07 | 0.41 | 0.74 |
| From the proposal to its result | 0.27 | 0.61 | 6.03 |
| – two link writers, sockets and loop queues | 0.22 | 0.52 | 1.11 |
| – the modelled round trip | | | 1.00 |
| – waiting for a flush to start | 0.01 | 0.08 | about 0.6 |
| – into and out of the flush job | 0.03 | 0.07 | 0.18 |
| – write | 0.01 | 0.02 | 1.44 (p99 5.1) |
| – sync | 0.00 | 0.00 | 1.21 (p99 2.5) |
| Waking the result sender | 0.04 | 0.09 | 0.13 |
| Socket and wake-up | 0.08 | 0.18 | 0.28 |
| **Total** | **0.65** | **2.03** | **8.35** |

The parts of replication are means over all messages, and a commit takes the faster follower, so they can exceed their total.

**On tmpfs, most of the time is spent in the kernel's run queues.** Batches are clocked by completions, so they shrink until the machine is saturated, at 75,000/s as at 160,000/s.
Threads waited for a processor 1.2 to 1.5 times as long as they ran. Each stage takes two or three times as long as at low load.

**On modelled disks, the tail is the disk's queue.** A flush writes 320 KB on average and 1.1 MB at p99, at 400 MB/s, and most of that is imports.
A shorter wait before the flush did not shorten the commit, because admission fills the window up to its delay limit.

| Per write at 75,000/s | Nodes | Generator |
|---|---|---|
| CPU | 55 µs | 21 µs |
| – the event loop | 13 | |
| – other Go code, mostly cache misses | 17 | 11 |
| – socket calls | 8 | 5 |
| – the Go scheduler, futexes and `epoll` | 11 | 3 |
| Context switches | 0.8, of which a quarter are the runtime's own short sleeps | 0.2 |
| Socket writes; flushes | 0.5; 0.14 | 0.25 |
| Allocation | 1 KB | 70 bytes |

## What did not pay

p50 from the SDK's call, and the cores of the three nodes.

| Variant | 75,000/s | 2,000/s |
|---|---|---|
| None | 2.23 ms, 4.52 | 0.53 ms, 1.76 |
| The goroutine that releases the loop writes the peer frames | 2.01, 4.42 | 0.51, 1.67 |
| It writes the results | 2.19, 4.46 | 0.51, 1.62 |
| The SDK's receiver sends the next batch; at low load, its caller | 1.99, 4.42 | 0.48, 1.66 |
| A flush's goroutine runs the next flush | 2.09, 4.44 | |
| All of these | **2.58**, 4.30 | 0.45, 1.58 |
| | | |
| None | 1.61, 4.44 | |
| All of these | **1.89**, 4.12 | |
| + two open rounds; + no round clock; + 400 µs between SDK batches | 1.85, 4.28; 1.70, 4.70; 1.88, 4.20 | |
| | | |
| None | 2.52, 4.55 | 0.75, 2.16 |
| A round timeout of 2.9 ms; 3 ms between SDK batches | 2.65, 4.59; 2.89, 4.53 | |
| No inline batches of the loop. They stay, for low load | 2.63, 4.60 | 0.74, 2.36 |
| | | |
| None, at 10% steal time | 4.53, 4.06 | |
| Time slices of 100 µs; a timer slack of 1 µs | 5.25, 4.09; 4.75, 4.27 | |

Removing the handoffs was expected to save a third of the CPU. It saved 5 to 7%, and added 16% to the median: one goroutine then writes several sockets in turn, and reads none meanwhile.

| Other variant | Result |
|---|---|
| Two pinned cores for each process, with 125 clients | 5% less CPU, the same latency |
| A second flush after half of the disk's baseline | The oldest record waits 0.4 to 0.6 ms instead of 1.1 to 1.5. The median gained up to 0.7 ms with few imports, and the p99 nothing. It doubles the operations, which cloud disks limit |
| Sleeping on a `timerfd` without a Go timer, in the generator and in delayed links | No difference |

## What paid

Each by itself. The times are per append, at 160,000/s unless stated.

| Change | Without | With |
|---|---|---|
| The SDK's sender prefetches its inbox's calls and tenants | 1,770 ns | 1,570 |
| It prefetches the payloads | 1,770 | 1,500 |
| The receiver prefetches its results' calls, found through `idmap` | 1,130 | 750 |
| The node's result sender prefetches its appends, at 75,000/s | 1,210 | 1,070 |
| Upload chunks come from a pool: allocation of three nodes beside imports | 217 MB/s | 82 MB/s |
| Kept: the prefetch in `batchpool`, in `AppendAsync` and in the node's stream | 2,020; 1,940 | 1,690; 1,560 |
| Kept: the prefetch in the generator's collector | 750 | 450 |

[An earlier microbenchmark](append-transport.md#which-optimizations-pay) had removed the SDK's prefetching. Its runs differed by more than these gains.
A framed stream also lost one copy of each batch and the allocation of each result message, which were not timed alone.
None of these changes adds a wake-up or a system call. Their CPU at low load was not measured.

**Removed: spinning on the SDK's mutex.** The cluster's times per append were the same without it, and 50,000 appends of a `Writer` took 344 and 317 ms instead of 449 and 394.
It still helps one unpaced producer in `BenchmarkAppendAsync`: 1,519 to 2,833 ns against 1,792 to 4,235.

## On 32 cores

Shortened runs of the instrumented build, under 1% steal time. `twelve-nodes` with switched variants, as p50 and p99 from the SDK's call; the generator adds 0.2 ms.

| Variant | First host | Second host | Why it is not the default |
|---|---|---|---|
| None | 2.60, 6.0 | 2.81, 7.2 | |
| `GOMAXPROCS` of 3 instead of 8 | 2.40, 5.3 | 2.59, 5.8 | A tenant's processor limit falls with it, and modelled disks were not tried |
| + 750 µs between SDK batches instead of 1.5 ms | | 2.37, 5.9 | 8% more CPU in the clients, and more packets on a real network |
| + 400 µs | | 2.31, 5.9 | 18% more |

None reaches 2.2 and 5 ms. `million` stored 927,000/s, with 20.6 cores in the nodes and 8.2 in the generator, whatever `GOMAXPROCS`.

## Many clients

Without batches a write costs the nodes 115 µs, in a flat profile. `many-clients` has a p99 of 13 ms in the median period of 330 ms, and of 23 to 36 ms in one with a garbage collection.
Each of a node's 500 streams cached up to 900 tenants, all of which the collector marked. A stream now forgets a tenant that is idle for a second.
In one run each, the p99 fell from 21.9 to 18.3 ms at the same CPU, and the worst tenant's from 56 to 43. `tenant-tokens` had 17.0 and 39.

Thousands of clients in one process collapsed for good on 8 cores, in two ways.

| Cause | Change | Without | With |
|---|---|---|---|
| A saturated Go process runs timers before it polls sockets. Its clients suspected nodes whose results lay unread, and added lookups and handshakes | Unread bytes count as a response, and a node that answers again ends the search | 3,000 clients stored 771 and 2,582 of 20,000/s | All of it, in three runs |
| After a node's death, 2,000 clients shared the processors for their handshakes, timed out together and started again | At most two clients per core start a search at once | 6,000 clients at 7,500/s: outages of 5.4, 7.0, 10.1 and 12.1 s | 149 to 404 ms in nine runs, and **48 s in one** at 9% steal time |
| Each of them also redialed the dead node | Only once a replica names it | p99 of 913 and 1,045 ms | 680 ms in one run on that machine. The 48 s run had it too |

The last change also had a defect: with all replicas down and another node up, a search never dialed them again. d2c569e fixes that, and the runs here precede it.
A limit on each lookup, with eight per core, was tried first, and passed one run of four. On 32 cores, `reconnecting-clients` had an outage of 103 ms and no refusal.

## One caller

Tails of 32-byte records were the slowest path, at 89 MB/s. The SDK allocated two messages for each record and then converted them.
It now decodes into the result, and reaches 108 to 171 MB/s on the same machines. Each record still repeats its append's key and time on the wire.
Tails of larger records and a `Writer` run at or near the [processor limit](tenant-gate.md#processor-time) of one tenant, which on 8 cores is about 460 MB/s for tails of 1 KB appends and 200 MB/s for the `Writer`.
