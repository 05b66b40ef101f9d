# Isolation on processors

## Problem

After [the review of uncharged work](uncharged-work.md), 26 behaviors of `neighbor` held the payer at a p99 of 20 to 152 ms, and overloaded nodes on two cores stored 60 to 68% of
their capacity at a p99 of 44 to 193 ms. Times below are in ms. Unless stated, a figure is one run of 5 to 8 s on an 8-core virtual machine.

## The measurement

| Setup | The payer's p99 alone | Use |
|---|---|---|
| Three nodes on two cores each, the neighbor on one, a real disk | 3 to 13; up to 33 with stolen time | Most figures here. It is the harshest for the product, because the payer alone uses over half of one node's cores |
| The same on tmpfs | The same | Rejected: allocating a WAL segment took both cores for 200 to 300 ms, because the machine's memory is faulted in on first use |
| Five machines | 8 to 43 | Their network is a tunnel in software, which both tenants share. Good only for large effects |

`capped-tenant` was the generator. Its spikes came every 5 s, when 200,000 appends of the capped tenant end together in the process that also times the payments. The worst window was 16 to 283
on four machines, and 4.4 to 10.4 on five with the two populations in separate processes.

## One tenant against another

Execution traces showed leaders that were half idle, with up to 1,870 runnable goroutines. The payer's slow calls fell into the collector's marking, which took 40 to 140 ms about once a second.
The first four changes were measured together, so the table gives each the behavior that its trace pointed to. The figures are the worst p99 of five kinds of call.

| Cause | Change | Behavior | Before | After |
|---|---|---|---|---|
| Handshakes precede any account | One account for all, with turns by source address | `http2-abandoned`, `reconnect` | 153, 69 | 64, 28 (stolen time); 16 and 14 for the first in two more runs |
| 64 reads of 16 MiB started before the first was charged | Storage pauses a log's queued reads during the debt | `read-16m`, `http-read-16m` | 67, 217 | 17, 19 |
| A collection every second | Every 10 s, within the same 256 MiB. Reverted: see below | Collections in a traced run | 1 to 6 | 1 or 2 |
| A tenant at its limit kept its rate while the collector marked | Four times the price while no processor is idle | `stream-headers`, `read-16m`, `append-and-resolve`, with only this change off and on | 52, 56, 52 | 11, 17, 12 |
| The collector's worker holds one of two processors for 10 ms | `GOMAXPROCS` is at least 4 | `resolve`, `stream-mismatch`, two runs each | 140, 317; 47, 131 | 35, 41; 15, 32 |
| Forwarded pages shared one connection | A second one for tenants with large pages | `read-forwarded`, five machines | 3,956 | 51 |
| Duplicates on the stream of a token for all tenants were free | They are charged, and the tenant's appends wait in the inbox | `gateway-duplicate` | Not run | 5 |

The traces also showed `accept` blocking for 25 ms at each doubling of the descriptor table, which is now sized at startup. Three more holes were closed from the code, with tests and no
measurement: an upload's pauses add up to at most 2 minutes, boundary searches take turns by log, and a page holds an append's key and headers once.

### What failed

- **A collection every 10 s** (fdb4724 to ee16f8a, so in most figures here) was adopted without a measurement of its own. It grew the heap by 120 MiB, and `three-nodes` near saturation had a higher p99 in 13 of 15 pairs of runs,
  five of which ran it first. Without it, 9 of 73 behaviors had some p99 of 20 or more, against 16 with it.
- **A burst of 8 ms instead of 20, with the higher price for every waiting tenant.** One stall put the payer into debt, the price then kept it there, and its reads reached 100 to 1,080. Hence the 250 ms before the price applies.
- **Four slots for a tenant's reads in the gate** (fdb4724) gave the figures of the second row, but a tenant's cached reads would wait behind its own cold and archived ones. The pause in storage replaced them.
- **`GOMAXPROCS=8` first looked much worse,** because the gate took it for the number of cores.
- Pacing `accept` itself was not built: the kernel's backlog is one queue, so every tenant's new connections would wait behind the flood.

## Floods that start together

1,000 floods sent 64,000 appends at once, and decoding them delayed the payments before admission saw anything. A client's tenants now share 512 KiB of their initial windows.
The first second's p99 in `floods-together`, with both clients in turn, twice on each of five machines: 73 to 171 before, 30 to 78 after. On a quiet 32-core machine its worst second was 13 in two shortened runs.
Tenants with a client each still get a full window each.

## Overloaded processors

Three nodes on two cores each of a quiet 32-core machine, offered 600,000 appends/s of 1 KB. Two runs each, of 11 or 12 s.

| `GOMAXPROCS` | Other change | Payments' p99 | Surge, 1,000/s | Closed loops, 1,000/s |
|---|---|---|---|---|
| 2 | | 42, 42 | 183, 231 | 292 to 430 |
| **4** | | 28, 29 | 211, 238 | 299 to 343 |
| 8 | | 25, 24 | 213, 193 | 211, 332 |
| 4 | The windows aim for 15 ms of queue, not 50 | 40, 35 | 218, 247 | |
| 4 | For 6 ms | 37, 47 | 275, 270 | |
| 4 | A backlog is sent every 8 ms (8632dc4) | 35, 33 | 252, 226 | |
| 8 | The same | 31, 26 | 189, 193 | |

The closed loops omit each machine's first run, which gave about 140. Four processors may cost a fifth of their best rate, and were chosen for the latency.

Checkpoint jobs on threads with a niceness of 10, or with `SCHED_IDLE`, gave 84 and 135 against 32 on a shared host. Probably the checkpoints fell behind, which stops appends. That variant was not committed.

The guess that refusals and queued appends cost the goodput was at most partly right. Nodes refuse about 1% of what reaches them, and the rest waits in the clients. But an open loop of 200,000/s without admission
cost 22.6 µs per write against 23 to 25 in overload, and one of 150,000/s already used 4.8 of the 6 cores. Closed loops reach their rate with commits of 15 to 25 ms, probably through larger batches.
In a trace, results paused for 9 to 24 ms four times a second, and only once during marking. In the pauses that were inspected, the loop shared two cores with stream readers and checkpoint jobs, or ran one long batch.

### Large records

A surge of 16 KB records got payments throttled. Hundreds of tenants leave `append_bytes` a reserve of 3/(n+3), which is a few appends. Windows that divide only half of the pool did not help: payments were refused in two of five runs,
probably because windows are granted while the pool is empty. The last quarter of the pool is now for guaranteed bursts. No payment was refused in 15 runs, although the pool refused others in each. The earlier build did not
fail in the 15 runs between them either, so only the unit test shows the difference.

## False saturation

One tenant got 6,000 unary appends/s of the 8,800 that its limit allows, while half of the cores were idle. A timer releases about ten of its waiters each millisecond, and each then counted the others as busy goroutines.
On two cores the higher price applied almost always. A node is now saturated only if no sample has found an idle processor for 5 ms, as CoDel tells a standing queue from a burst.

| Option | Result |
|---|---|
| Sample before the waiters run | About half of the gain, in an earlier prototype. One unlucky sample still sets the price |
| The process's CPU time | Not built. Linux adds other threads' time at its ticks, so it needs a window of about 20 ms, and it omits other processes on the same cores |
| **No idle processor for 5 ms** | 8,800/s in three runs |
| For 2 ms | 2% less, and no better for the payer |

The false signal also protected the payer. `neighbor -connections 32`, with the leader on two cores, both followers on a third and both clients on a fourth; two runs of 4 s, in ms.
"After" includes [the lower price of an append](request-paths.md#one-tenants-rate).

| Behavior | The neighbor's rate | The payer's append p99, before; after | Its worst call, before; after |
|---|---|---|---|
| `append` | 5 times | 7.6, 3.5; 5.4, 5.7 | 10, 6.6; 9.9, 9.1 |
| `http-append` | 4 times | 3.9, 3.9; 6.4, 5.5 | 6.4, 7.0; 8.7, 9.2 |
| `stream-headers` | Not reported | 2.8, 3.5; 3.4, 2.7 | 5.4, 6.0; 4.8, 4.0 |
| `append-and-resolve` | 3 times | 5.6, 5.0; 12, 14, 11, 5.8 | 11, 7.7; 18, **21**, **21**, 8.8 |

The misses are forwarded calls, which pass the followers' shared core. While other processes used the same cores, more runs missed 20 ms after the change than before it.
With 2,000 connections and everything on four cores, both builds missed. The full series with `-node-cores 2` has not been run again.

**Review, with several neighbors.** One node on three cores of a busy machine had six tenants with 128 unary appends in flight each. A separate generator sent 600 payments/s. The runs alternated.

| Node | The neighbors' appends/s | The payments' p50, ms | Their p99, ms |
|---|---|---|---|
| c141ecf | 19,300, 23,100, 24,700 | 1.2, 14.2, 13.9 | 45, 55, 44 |
| With the new signal, price and paths | 38,000, 44,400, 40,100 | 8.6, 7.5, 6.9 | 34, 29, 33 |

Both [miss the target](bugs/saturated-processors-miss-latency.md). In runs with one generator for both, whose own lag reached 9 ms, the payments' p50 was instead 0.5 ms at c141ecf, where the neighbors got under 10,000/s, and 3 to 8 ms now.
The new signal alone raised their p99 in 4 of 7 pairs, by up to 16 ms. On three nodes of one core each, their worst 5 s had a p99 of 18, 40 and 18 ms with the old signal, and 26, 31 and 46 with the new. An idle machine and nodes of eight cores were not tried.

## What remains

- [Performance](earlier-figures.md#isolation-on-processors) has the misses. Marking the stacks of 2,000 connections still takes 40 to 150 ms on two cores.
- Among handshakes from one address, the newest goes first, so a reconnecting tenant can starve a new client behind the same proxy. That made five calls fail in the last run.
- A stream whose tenant has no key checks left still refuses the retry of a stored key. Waiting instead would let gRPC buffer 2 MiB for each stream. Only the tenant's own flood causes it.

## Both changes for one tenant's unary rate were reverted

b95c6801 required a standing run queue for saturation, and 7babf13a halved the price of a stored unary append. On nodes of 8 cores they took one tenant from
16,000, 15,900 and 12,600 appends/s to 25,000, 22,900 and 22,700. But the false saturation had hidden that some calls cost more than their price:

| Check, on an otherwise idle machine unless stated | c141ecf | With both |
|---|---|---|
| Cores that a node of two uses beside one tenant's `ClusterService` calls; the tenant's limit is 0.5. One run each on a busy machine, the first at f18b1add | 0.51 | 0.80 |
| `neighbor -node-cores 2 -tls -groups 6 -duration 5s append`: the payer's worst p99, ms | 5.3, 15.5, 8.5 | 50.5 at 12% steal time, 12.3, 17.5 |
| `append-and-resolve` | 35.7, 7.6, 11.7 | 26.0, 8.9, 8.6 |
| `tails-unread` | 16.0, 25.2, 10.1 | 41.7, 30.4, 13.1 |

The second build also had the new live tails, so the last row does not separate the two. The first row is a regression of isolation, which outranks one tenant's rate.
The prices must be true before the factor can go: measure each kind of call, or charge measured processor time.

## True prices

Both changes are back, after the prices were compared with processor time. The call that exceeded its price was `GetRoutes`: each of its 300 names cost a formatted refusal beyond its decoding.
With 1 µs more for each name, that check passes. Without it the node used 0.78 cores.

`neighbor -node-cores 2 -tls -groups 6 -connections 64 -duration 2s` prints the leader's cores, which were 0.7 without a neighbor. A neighbor may add 0.5. One run each, with the new signal:

| Added cores | Behaviors |
|---|---|
| 0 to 0.1 | `usage`, `read-since`, `tails-unread`, `tails-and-write` |
| 0.2 to 0.3 | `read-small`, `routes`, `reflection`, `http-health`, `stream-1k`, `stream-empty`, `stream-denied`, `stream-mismatch` |
| 0.4 | `append`, `lookup`, `resolve`, `trim`, `get-tenant`, `check-deletion` |
| 0.5 | `http-append`, `append-and-resolve` |

The payer's worst p99 was 18 ms beside `routes`, before its new price, and under 12 beside the others. The other 53 behaviors were not compared.
Charging measured time was not built: a call runs on several goroutines, and Go has no clock for one.

A stored unary append now pays for a whole call and gets half of it back, so no transport needs to know the method.
On nodes that count 8 cores, `unary.yaml --variant one-tenant --tls` rose from 14,800 and 15,000 appends/s to 31,800 and 31,700.

With 2,000 connections on nodes of two cores, the new signal still let the neighbor do half as much again, and the payer paid for it. So a node of under four cores kept the earlier signal (14aade1a), until the next section.
The payer's worst p99 in ms, in runs of 5 s with up to 6% steal time. The later builds also have other changes:

| Build | `append-and-resolve` | `tails-unread` |
|---|---|---|
| 97e72d84 | 8.7, 4.7, 10.1, 8.3 | **30**, 19.6, 10.3, 14.2, 6.5 |
| The new signal | **21.9**, 11.2, 8.0, **22.8** | **30**, 10.4, 17.1, **28**, 17.5 |
| The earlier signal on two cores | 9.6, 15.4, 7.8, 6.5 | **34**, **33**, 15.6, **24** |

`tails-unread` still missed, in the last row only in the column `old-read`. `neighbor` has not run on nodes of four cores or more.

## One signal, and the old reads

**The old reads waited in storage.** A temporary build timed each stage of a small read. Most slow ones spent 12 to 44 ms before their activation, and under 5 after it.
The scheduler stops at the log with the lowest virtual time if that read's buffer does not fit, as that of the neighbor's second large append does not. So a small read, which needs no such room, waited behind it.
It now passes. A read above the limit waits only for other large ones, so that small ones cannot starve it. The timing did not exclude a pause for the payer's own debt.

**The earlier signal slowed the neighbor's connections.** A first call pays 1 ms for its handshake, so both behaviors spend most of a run of 5 s in connecting. At 270 connections a second the run ended with about 1,350 of them,
and at 400 with all 2,000. In a trace, the collector's marking grew with them from 26 to 79 ms. It took 3% of the run, so it decides the p99. The runs therefore compared different heaps.

The payer's worst p99 in ms, on tmpfs, with under 3% steal time. The builds alternated, and have the change in storage unless stated:

| Connections | Signal | `append-and-resolve` | Its calls/s | `tails-unread` |
|---|---|---|---|---|
| 2,000 | The earlier one | 10.6, 3.4, 6.8, 7.6 | 25 to 31 | Without that change: 7.2, 7.1, 7.3, 16.8 |
| 2,000 | **No idle processor for 5 ms** | 9.8, 7.4, 12.5, 8.1 | 36 to 51 | 9.1, 14.0, 15.7, 13.6 |
| 1,200, which both open | The earlier one | 4.9, 5.2, 6.9 | 18 to 24 | 6.7, 6.8, 6.1 |
| 1,200 | **No idle processor for 5 ms** | 6.2, 5.3, 8.7 | 102 to 174 | 15.4, 7.5, 7.2 |

With equal heaps the median differs by about 1 ms, for which the earlier signal cost the neighbor four fifths of its calls. So it is removed. The misses of 22 ms did not recur, and marking is as slow as before.
Without the change in storage, `old-read` exceeded every other column by 4 to 10 ms in 5 of 13 runs on idle cores. With it, the most was 2 ms in 10 runs.
