# The cost of a tenant and of a connection

## Problem

A cluster must hold 100,000 active tenants and 100,000 TLS connections on 12 nodes of 4 GiB. That is 25,000 logs and 8,333 connections on each node, and 12,500 connections with a zone out.
These runs put all 100,000 tenants on three nodes with 64 groups, so that what grows with them stands out. They are single runs on 16 shared cores, at a load average of 50 to 150.

Creation, the status, the metrics and a restart were already cheap; [Sizing](../docs/sizing.md#tenants-and-connections) has their times. Two things were not.

## Scans of all logs

An idle node spent 23% of its event loop on three passes over all logs in each second. A visit takes 1 to 3 µs, nearly all of it cache misses. The passes ran in the tick, which pauses every shard.

| Option | Result |
|---|---|
| Skip a group that has not changed | Not built: under load every group has |
| Publish each change when it is applied | Not built: retention by age and the expiry of keys need a timer for each log |
| Spread each pass evenly over its second | Not built: a tick would still take 11 ms |
| **Visit at most 512 logs in a tick, and fold the sizes and the unlisted logs into the other two passes** | The cost no longer grows. A pass over 100,000 logs takes 10 s |

Two more events grew with the logs: the report of loads, with about 25 ms, and the update of the key index's demands after a flush, with 75 ms. Each now yields after 1,024 logs.
The checkpoint's capture remained until [later](#snapshots-of-all-logs).

These changes lowered the tick's part of the loop from 22% to about 5% at 20,000 appends/s, but no run shows a lower p99. On 8 reserved cores of a busy host, the p99 of single seconds was 9 to 194 ms before them,
11 to 289 ms after them, and 14 to 164 ms with the collector's change below. Each is one run of 25 s, without a refusal.

## The collector

With 100,000 tenants, a collection scans about 400 MB, and ran after each 96 MiB of allocation. Allowing as much allocation as a collection scans, up to 256 MiB, was tried in 43fb0b58.
At 5,000 appends/s on saturated cores it gave 4 collections in 20 s instead of 11, but 2.9 s of the collector's time instead of 3.3, and a peak of 1,082 MB instead of 741. It was not kept then; [a larger factor](#garbage) was.

## Connections

A node of 4 GiB accepted 3,276 connections, because they had a sixteenth of the limit, while the key index had 1.8 GiB whether it needed them or not.

| Option | Result |
|---|---|
| Lower the estimate of 64 KiB | Rejected: the measured cost is over half of it before garbage, and TLS buffers grow with the messages |
| A larger fixed part | Rejected: a node with few connections would lose 1.1 GiB of filters |
| Take it from the key index if `--max-connections` is set | Rejected: the default would still refuse them |
| **Borrow from the key index while they are open** | 13,107 connections. Filters are dropped and loaded again as that budget changes |

18,000 clients of the Go SDK, each with its own tenant and token, connected to three nodes in 16 s. At 3,000 appends/s in all, on 8 cores with the clients, their p99 was 14 ms, and the largest node had 6,757 connections and a peak of 743 MB.
The host's limit of 20,000 descriptors allows 8,000, so no run has reached 13,107, or 12 nodes.

The first version lent two thirds of the index's memory above 96 MiB, although neither the stream caches, a third, nor the memtables, up to 100 MiB for each shard, shrink.
By arithmetic, a full node of 2 GiB then exceeded its plan by 36 MiB with one shard, and by 336 MiB with four, of a reserve of 352 MiB. It now lends only the rest,
so 4 GiB accept 12,800 connections with one shard, and 10,240 with four. The filters shrink a second or two after the connections open, which the reserve must cover. No run has filled both.

Clients can now raise the disk reads of random keys by opening connections. One tenant gets a quarter of the pool, which at 4 GiB is within the connections' own part.

## Snapshots of all logs

With 100,000 logs on each of three nodes, 30,000 appends/s and six cores, the cluster collapsed after 15 s. A build that logged each long event found a tick of 207 ms, which held the checkpoint's capture,
111 ms for a plan of maintenance, and 20 ms for a plan of filters. The collector took 41% of the nodes' time, with 683 MB in 1.7 million objects.

Five jobs need the state of every log at one instant: the checkpoint, the flush of the offset index, its sort, its maintenance, and the key index's merges and filter plans.

| Option | Verdict, by reasoning |
|---|---|
| Capture each group at another time | Rejected: a drop and a refill between two captures would need new rules for recovery |
| Keep all logs in one array, and copy it | Rejected: 20 times faster, but still 10 ms for 250,000 logs |
| Keep each log's encoding until it changes | Rejected: in this workload nearly all change between two checkpoints, and a missed change would stay wrong |
| Copy a few logs in each event, and any log before its change | Rejected: the loop does all the work, and every user becomes asynchronous |
| Copy a page on each write, and let the job keep the old one | Rejected: one more dependent cache miss in each append |
| **A page of 64 logs is copied once, by the job or by the loop before its first change** | A snapshot costs one small allocation for each page. While none is pending, a change costs one atomic load |

A sealed memtable's sections are now that snapshot too, so sealing visits no log. The key index's demands decay when they are read, instead of in a pass.
The metadata's B-trees are cloned, which copies nothing. The files are unchanged.

The risk is a change that omits `PrepareChange`. A recovery changes logs in several places, so it ends all captures instead, for as long as it runs.
The simulator compares each stored group state with an eager encoding from the time of the capture. Without the call in `Apply`, 3 of 40 seeds fail; without the one at a recovery's start, its scripts do.
Removing any of four calls in the offset index fails that package's tests. 2,300 seeds from 8,300,001 passed, over five builds.

The periodic scans and the report of loads now visit 64 and 256 logs in an event, and the report needs no pause.

## Memory

Heap profiles of a node with 100,000 logs, a third of which it leads, in MB:

| State | Before | After | Change |
|---|---|---|---|
| Usage counts and history | 130 | 32 | A histogram has one byte for each bucket until one overflows. Two maps became slices, and the records that are encoded are reused |
| The gate's accounts | 49 | 21 | Two channels are allocated only for a tenant that waits |
| All | 683 | 530 | The first run was overloaded, and had about 60 MB of queued requests |
| Objects | 1.7 million | 1.1 million | |

Tenants now borrow from the key index, like connections. With five shards, which became the default on eight cores, their memtables would have kept 500 MiB of that index, and a node of 4 GiB
would have accepted 9,400 connections. The shards divide the keys, so their memtables now share 100 MiB, or a sixteenth of a larger index. The effect on a node's peak rate at 4 GiB was not measured.

## Garbage

With 25,000 logs and the metadata of 100,000 tenants, a collection takes 0.2 s of processor time and lasts 40 to 80 ms. Nearly every event over 7 ms fell into one.
Two fifths of the objects are the metadata. The cost follows the pointers, so the allocation between collections is now at least a multiple of the scanned bytes.

Three nodes and the generator on six reserved cores of a busy host, 25 s scored, one run each. The host's noise is about as large as a step.

| Build | p99 at 35,000/s, ms | At 24,500/s | Collections of one node | Peak RSS, MB |
|---|---|---|---|---|
| Before | 45.6 | 33.3 | 19 | 790 |
| Snapshots and smaller state | 37.4 | | 16 | 786 |
| And a factor of 2 | 28.3 | | 9 | 903 |
| And 256 scanned logs in a tick instead of 512 | | 27.9 | 7 | 775 |
| **And a factor of 4** | | 13.0 | 3 | 1,007 |

With 100,000 logs at 30,000/s, the snapshots and the smaller state alone turned the collapse into a p99 of 95 ms without a refusal.
With every record retained and sorted, 25,000 logs at 21,000/s had 35.6 ms in one run, on a busier host. No kind of event stood out there, and that case was not pursued.

## Twelve nodes

`many-tenants.yaml` on 32 AMD EPYC vCPUs, with the generator. One run each, and the later builds have other changes of the same hours:

| Build | Appends/s | Steal time in the worst second | p50 | p99 | Worst window | Node CPU per write, µs |
|---|---|---|---|---|---|---|
| 2c5a5ba7 | 150,000 | 0% | 8.0 | 36.4 | 60.7 | 124 |
| 6a908ff6 | 150,000 | 14% | 9.3 | 21.6 | 39.9 | 120 |
| 2c5a5ba7 | 300,000 | 54% | Collapse from 2 s | | | 110 |
| 681a9a1e | 300,000 | 23% | Seconds of 21 to 233, and a collapse from the kill on | | | 71 |
| The same with `GOGC=800`, for 48 s | 300,000 | 15% | Collapse from 28 s | | | 73 |
| 6a908ff6 with two shards | 300,000 | 0% | 12.4 | 77.3 | 145 | 76 |

**It fails.** The processors stand in the way: the run with two shards used 22.8 cores for the nodes and 5 for the generator, and its restarted node did not catch up. The collector is 3% of a node.
`hollowmere-modelled.yaml` takes 61 µs at the same rate. With 25,000 logs, an append misses the cache for each of its tenant's objects, and a log with under four lookups between two flushes checks
its filters on the loop: `Index.Get` was 10% of the loop, and prefetches 7% of the node. Retention took 9% of a node at 35,000/s, before its scan was halved.

The main job's bad windows are not periodic work. In one run of `hollowmere-modelled.yaml` with a log of long events, the 12 nodes had 9 events over 8 ms in 75 s, and the longest took 12 ms.
Three were timers, which include the checkpoints. Its windows were 13 to 23 ms, on a host with up to 25% steal time.

## 100,000 connections

`many-connections.yaml` could not run at its size. The hosts allow 20,000 file descriptors, a node gives clients half of them, and a fifth of those are spare sockets: 8,000 connections.
The halving stays, because every WAL segment is an open file.

The first small run collapsed after its kill, and stayed so. A client of the dead node tries a random replica first, so it opens 1.5 streams, and it never closed one. The two survivors reached their limit,
refused the handshakes that they had paid for, and got them again. Each such client also kept a gRPC connection that redialed the dead node four times a second, and connected once it was back.
The SDK now ends both. With 10,000 clients of three nodes on six cores, at 5,000 appends/s:

| Build | Descriptors of the three nodes, 17 s after the restart | p99, ms | Longest outage, ms |
|---|---|---|---|
| Before | 6,738, 5,678 and 3,168 | 676 | 1,160 |
| cb52537c | About 3,504, 3,497 and 3,167 | 106 | Under 1,000 |

Twelve nodes and eight generators on 32 vCPUs, for 50 s:

| Connections | Appends/s | Result | Cores of the nodes and the generators |
|---|---|---|---|
| 48,000 | 30,000 | **Passes:** p99 11.5 ms, worst second after the election 23 ms, outage 321 ms, peak RSS 870 MiB | 16.9 and 6.3 |
| 60,000 | 100,000 | Windows of 34 to 40 ms, and a collapse from the kill on, with refusals. Up to 27% steal time | 17.1 and 9.6 |

An append that is alone on its connection costs four system calls on cold sockets, and a handshake 1.7 ms on both sides together. One host has no room for that beside 100,000 appends/s.

## The collapses after a kill

Three nodes and the generators shared six reserved cores. The figures are single runs.

### Many tenants

With 25,000 tenants, no run collapsed. At 90,000 appends/s, which took 5.3 of the cores, all nodes were paused for 3 s. They then stored up to 127,000/s, and refusals ended 9 s later.
Retries, checkpoints and sorts thus formed no loop there. A node's profile is flat: key lookups take 4%, the flushes of both indexes 5%, retention 3% and the usage 2%. None was changed.

What did not end was the restarted node's catch-up, during which imports give way and the p99 is 60 to 110 ms. Counters in a leader showed it waiting for the disk in 45% of its batches and for its send window in 50%,
and never for both: the next range of the WAL was read only after the last had been sent. It now reads one range ahead (3a0b098e).

| 80,000/s, an outage of 10 s | One leader's catch-up, MB/s | Until the node votes, s |
|---|---|---|
| Before, two runs | 68, in the second | Over 28; over 24 |
| One range ahead | 84 | 19 |

The send window of 1 MiB in a round trip of about 10 ms now stands in the way. It protects the commits that depend on the follower's disk, and was not changed.

A run of the whole file on 32 vCPUs had 49 to 61% steal time from its start, and shows only that the rate levels off: about 60,000/s, with the generator 40 s late.

### Many connections

On 32 vCPUs, 60,000 connections at 100,000/s again stored 57,000/s, and handshakes took a quarter of the generators' time. Locally, 12,000 clients in two processes sent 24,000/s, and a node was down for 5 s.
A temporary build counted each process's dials by cause. There were two amplifications, both in the SDK:

1. **A return of the leadership cost three handshakes.** The client knew the node as down, so it looked up the leader, probed it, and only then opened its stream. It now opens the stream when a replica names the node, once for each outage (f010bb8b).
2. **Thousands of handshakes shared the client's processors,** until they exceeded the timeouts of probes and streams. Each timeout added a lookup, a probe or a gRPC fallback, which the node serves before the older handshakes.
   A process now starts two for each processor at a time, and the next after at most 5 ms (5799411b). Under load, goroutines and timers are late, so the starts slow down by themselves.

A slot that is held until its handshake ends was not built: a distant or silent node would limit the dials to all others.

The kill was at 15 s. The runs took 32 s, or 40 s where marked with an asterisk:

| SDK | Refused or unsent | p50, ms | p99 from 25 to 30 s, ms | One generator's handshakes, s of processor time |
|---|---|---|---|---|
| Before | 0\*; 277,896 | 1,081; infinite | 2,327; infinite | 5.6; 8.5 |
| The first change | 157,810\*; 0\* | 7,340; 377 | Infinite; 2,458 | 9.2; 5.5 |
| **Both** | 0; 0; 0 | 12; 50; 19 | 64; 226; 243 | 3.6; 4.2; 3.7 |

The p99 of the 5 s after the kill is still 2.7 to 4.3 s: 6,000 handshakes take 7 s of processor time, on cores that are nearly full without them. The file itself has not run with these changes.

The first change alone does not help the kill itself, where the run that collapsed had its trouble. Clients in separate processes gain nothing from the second: their handshakes queue at the nodes, which no run has measured.

## A million tenants

With only the limit raised, three nodes of 16 GiB held a log of each of 1,000,000 tenants, on shared and busy cores. The right column has the same calls with 100,000, on reserved ones.

| Seconds | 1,000,000 | 100,000 |
|---|---|---|
| Creation | 28 | 2.4 |
| `fairlog status`; `/metrics` | 0.5; 0.45 | 0.06; 0.035 |
| `fairlog tenant list` | 12 | 0.5 |
| `fairlog tenant usage` | 75 | 1.8 |
| Restart; refill | 8.2; 36 | 0.6; 4.0 |

The limit stays at 100,000. The metadata travels in one frame of at most 32 MiB, which a million longer names would exceed, and each checkpoint after a change writes all of it.
The usage of all tenants also grows faster than their number, which was not traced. Events of up to 1.8 s remained there; [the bug](bugs/many-logs-miss-latency.md) lists those that are known.
A deletion takes 24 ms with 100,000 tenants, which is the wait for a tick.

## Soak

`soak.yaml` ran once at a fifth of its rate, with disks of 30 MB/s, on cores that tests kept busy. After 1,866 leader changes, the nodes' memory was 0.96, 1.06 and 1.08 times that of the sixth to tenth minute.
It failed two checks: the p99 was 38.9 ms, and the floods ended at 70% of their first rate. Both followed the host's load: after 20 minutes the floods had their first peak rate again.
A run of 215 s at the full rate, with 48 groups on reserved cores, had 620 changes, a p99 of 13.2 ms and 97.8% of the floods' rate.

The unchanged file ran once on 5fff841c, on a virtual machine with 8 vCPUs and a mean steal time of 7%. It had 1,848 leader changes, no failed payment among 17.8 million, a longest outage of 682 ms and no wrong answer. **It failed three checks:**

| Check | Result | Evidence |
|---|---|---|
| A p99 under 20 ms | 20.5 | The median second had 12.4 to 13.4 ms in the minutes with under 5% steal time, and 20.9 in the one with 27% |
| 95% of the floods' rate | 81% | The last minute had 17% steal time. The floods had 84 MB/s before the faults, and 71 to 81 in the minutes with under 5%, without a trend. Those minutes have faults |
| Memory within 1.1 times | 1.02, 1.06 and **1.39** | The third node's median rose from about 350 MiB to 551 in the 24th minute, and was 413 to 496 in the last four. Not traced: no heap profile was taken |

So the run shows no loss of capacity, but does not exclude a slow leak. The file has not run on a quiet host.
