# Scale-out, and separate machines

## Problem
The target is 30,000 tenants, 1,024 groups and 3,000,000 writes/s on 96 nodes, with a cost per node that does not grow with the
cluster. Until these runs, every figure came from one host, with loopback and one shared disk.

Result: CPU per write is the same at 12 and 96 nodes when each client writes to few nodes, and 96 nodes stored 3,000,000 writes/s. The latency goals and the target of 85% per node were missed in both series.
The first, on quieter hosts, reached 1,600,000/s under 20 ms with pinned clients, or 67% per node. The second reached 400,000/s pinned, and 100,000/s or 25% per node with clients that write to every node.
[first-release-figures.md](first-release-figures.md#scale-out) has the summary.

## 48 nodes on one host
1,024 groups, so 64 replicas per node, on tmpfs with `GOMAXPROCS=4`. The 32-core host had a load average of 22 to 42 from other work,
which inflates CPU times. Figures are the median node's, with the highest in parentheses.

An idle node missed the limit of 5% of a core. Raft message handling and the wake-ups for it were most of the profile, and leaders sent a heartbeat
in every 50 ms tick. They now send one every 100 ms, in the same batch as the node's status. Raft's own `HeartbeatTick: 2` was not tried: its
phase differs between groups, so the number of frames would stay. Three alternating runs without tenants:

| Heartbeat period | CPU, % of a core | Sent KB/s | Sent packets/s |
|---|---|---|---|
| 50 ms | 5.4 (7.5), 4.9 (6.6), 5.4 (7.4) | 37 | 84 |
| **100 ms** | 3.4 (5.3), 3.1 (4.5), 3.5 (5.3) | 20 | 44 |

| With 30,000 tenants, one run each | Before (1b22a03) | After (79e8a58) |
|---|---|---|
| Idle CPU after one append per tenant, % of a core | 5.8 (7.5) | 3.9 (5.8) |
| Connections | 12 (114) | 12 (112) |
| Live heap without tenants; with them; after one append each | 4.2, 15.2, 27.5 MB | 4.8, 15.2, 27.7 MB |
| Create 30,000 tenants in batches of 1,000 | 1.03 s | 1.12 s |
| Create one tenant: p50, p99; CPU on each node, idle time included | 7.0, 15.2 ms; 1.7 ms | 7.3, 14.3 ms; 1.7 ms |
| First start; restart of all nodes after SIGKILL, until every group has a leader | 0.83 s; 1.17 s | 0.98 s; 1.27 s |
| A zone is paused; killed, until the other zones lead every group (one poll takes 0.1 s) | 1.22 s; 0.18 s | 1.05 s; 0.34 s |
| `GET /v1/status` | 51 ms, 891 KB | 38 ms, 845 KB |

What still grows with the cluster: every node holds all the metadata (350 bytes per tenant) and applies every change, and the metadata group's
three nodes have connections to every node.

The change made the simulator's test of 1,000 leader changes fail: 56 MiB imported in 3 s afterwards, 72 MiB before. Wrong guesses: spurious elections,
and rounding to whole imports. The trace had no election, and compacted bytes appeared exactly during the dip. The compaction of the test's own payments
had moved into the second measurement. The test now postpones compaction, with its limits unchanged.

## The machines of the first series
Virtual machines with 8 vCPUs (AMD EPYC), 32 GiB and an 8 GiB ext4 volume, one process each. Their hosts are shared, and their speeds differ by up
to a factor of 2. The network is a user-space tunnel that runs on the machines' own cores, with an MTU of 60,000. Each cluster had new machines.

| Limit, over 4 to 8 machines | Measured |
|---|---|
| 64 KiB direct write and `fdatasync`, on written blocks | p50 0.34 to 0.43 ms, p99 0.56 to 0.87 ms |
| The same on allocated, unwritten blocks | p50 1.25 to 1.56 ms, p99 1.7 to 2.9 ms |
| 1 MiB writes, each synced | 1,134 to 1,922 MB/s |
| One TCP stream; four | 218 to 233 MB/s; 371 to 430 MB/s |
| Four streams while every machine sends and receives | 121 to 362 MB/s, median 159 |

*Echo* below is the round trip of 100-byte UDP packets between the machines during the run, p50/p99. It does not involve fairlog.

## History checks
Three zones and 16 groups. `fairlog check --endpoints` ran 32 clients on 12 tenants, beside a bench with verification.
A power loss dropped the unsynced writes.

| At | Fault |
|---|---|
| 12 s, 28 s, 46 s | Power loss on one node, on one zone, on all nodes; restart after 4 to 6 s |
| 63 s | One zone partitioned for 7 s |
| 77 s, 90 s | One-way partitions for 7 s: a zone cannot send; a zone cannot receive |
| 103 s | All zones partitioned from each other for 4 s |
| 115 s | Power loss on all nodes; two zones restart after 3 s, and the third after 13 s |
| 138 s | One machine destroyed, and replaced by an empty one 35 s later |

| Commit | Nodes | Bench load | Operations checked | Result | Bench's unknown outcomes, all resolved | Longest outage |
|---|---|---|---|---|---|---|
| 1b22a03 | 6 | 20,000/s | 1,170,264 | No violation | 60,919 | 5.8 s |
| 0a41e06 | 12 | 60,000/s | 1,014,647 | No violation | 190,671 | 5.5 s |

Both checks ended by comparing all replicas, the replaced machine's included. The longest outages came with the 4 s partition of all zones.

## Windows stuck at their floor
6 nodes carried 200,000/s at a p99 of 26 ms when the rate rose over four runs (50,000: 15.7 ms; 100,000: 15.4; 150,000: 18.7). Started at that rate on a new
cluster, they refused up to 22% of it for the whole run, with 3 of 8 cores busy. The metrics showed every window at its 64 KiB floor, with baselines of 2.9 and
3.9 ms and delays of 7 and 15 ms. The baseline is the lowest delay, and this network's mean is further above its minimum than the 2.5 ms target. A tenant that the
start had backlogged was therefore served at the floor, below its arrival rate, for good.

| Option | Refusals in each run, of 3.0 or 3.4 million |
|---|---|
| At 3058483 | 465,000; 8,755 |
| The same with CUBIC instead of BBR. Wrong guess: that BBR's pacing caused the delay | 240,000; 486,000 |
| Congestion detected from a standing queue (1a7fec5) | 581,000; 733,000; with CUBIC 741,000 |
| At 8a08537, alternating with the last row | 173,000; 410,000; 347,000 |
| A fixed target of 8 ms. Rejected, because quiet networks would pay for it | 4,700 |
| **A target of at least twice the mean excess delay without elastic work** | 0; 0; 31,807 |

The chosen rule gave a p99 of 23 ms, 38 ms and infinity. e1eced9 later bounded its allowance at 4.5 ms, and the rate runs below include that bound.

## Rates, first series
1 KB payments with Zipf 0.6, 10 s of retention, no TLS, the default `point_capacity`, and one generator machine with one SDK client per three nodes. Each
run scored 11 to 18 s. An infinite p99 means that over 1% was refused. Cores are fairlog's, on the mean node.

| Nodes, groups, tenants | Writes/s | p50 | p99 | Cores | Echo of nodes; of generators | Option |
|---|---|---|---|---|---|---|
| 12, 64, 3,000 (ecc68cb with the jitter rule) | 200,000 | 9.3 | 24.4 | 1.70 | | 2 clients per generator |
| | 300,000 | 10.3 | 28.8 | 1.80 | | The same |
| | 240,000 | 9.4 | 20.6 | 1.75 | | The same, with 32 MB/s of imports |
| The same (7274a80) | 240,000 | 9.8 | 17.4 | 1.65 | 2.1/5.8; 2.5/7.2 | 2 clients per generator |
| | 240,000 | 9.8 | 17.4 | 1.39 | 2.0/6.0; 2.1/5.9 | 2 ms between proposals instead of 1 |
| | 240,000 | 9.5 | 25.7 | 1.48 | 2.1/9.3; 2.2/6.4 | `GOMAXPROCS=3` |
| | 240,000 | 8.6 | 14.7 | 1.55 | 1.9/5.1; 2.0/4.8 | |
| The same (79e8a58) | 200,000 | 8.8 | 18.3 | 1.54 | 2.2/8.1; 2.2/6.5 | |
| | 250,000 | 8.0 | 19.1 | 1.66 | 2.3/7.9; 2.0/6.3 | |
| | 300,000 | 9.2 | 19.8 | 1.70 | 2.3/8.0; 2.3/8.5 | |
| | 300,000 | 9.1 | 23.2 | 1.69 | 2.4/9.3; 2.2/7.5 | |
| | 350,000 | 9.7 | 19.8 | 1.77 | 2.5/8.1; 2.2/7.8 | |
| | 400,000 | 10.8 | 26.6 | 1.81 | 2.6/10.0; 2.4/7.8 | |
| 12, 128, 3,750 (41b3ea3) | 300,000 | 9.9 | 21.8 | 1.76 | 2.4/8.6; 1.9/4.7 | |
| | 200,000 | 10.4 | 24.4 | 1.20 | 2.2/15.8; 1.9/15.9 | Pinned |
| | 300,000 | 9.5 | 17.9 | 1.37 | 2.0/6.3; 1.7/3.6 | Pinned |
| | 375,000 | 11.2 | 23.7 | 1.49 | 2.3/10.1; 1.8/4.4 | Pinned |
| 48, 512, 15,000 (14d0783) | 150,000 | 7.6 | 19.8 | 1.33 | 2.2/8.6; 2.4/8.7 | |
| | 600,000 | 16.6 | 44.8 | 1.71 | 2.9/14.6; 7.0/26.7 | 30,000 packets/s from a generator |
| | 600,000 | 15.4 | 36.1 | 1.76 | 2.8/13.5; 5.5/22.0 | `--send-interval 4ms`: 23,000 packets/s |
| | 600,000 | 12.5 | 31.7 | 1.71 | 2.7/19.7; 3.6/13.6 | `BatchInterval` 4 ms: 19,000 packets/s |
| | 800,000 | 20.0 | 56.1 | 1.80 | 3.2/15.3; 9.0/25.9 | |
| | 1,200,000 | 23.2 | infinite | 1.93 | 3.9/24.1; 10.5/32.0 | |
| | 400,000 | 7.7 | 21.9 | 1.22 | 2.1/8.4; 2.1/7.8 | Pinned |
| | 800,000 | 11.5 | 1,483 | 1.29 | 2.4/12.8; 2.3/11.0 | Pinned: 3,000 packets/s. 14 of 16 generators under 34 ms |
| | 1,200,000 | 12.0 | infinite | 1.43 | 2.4/15.4; 2.4/8.0 | Pinned |
| 96, 1,024, 30,000 (41b3ea3) | 300,000 | 6.9 | 22.4 | 1.31 | 1.7/7.7; 2.1/13.6 | |
| | 1,200,000 | 24.2 | 76.3 | 1.78 | 2.6/12.8; 16.1/40.6 | |
| | 2,400,000 | 56.6 | 4,653 | 1.94 | 4.2/19.8; 23.3/117 | 199,446 refused, 372 unknown |
| | 800,000 | 8.8 | 19.6 | 1.08 | 1.7/6.9; 1.8/6.6 | Pinned. 26 of 32 generators under 20 ms |
| | 1,600,000 | 9.1 | 21.2 | 1.31 | 1.9/8.9; 1.8/6.7 | Pinned. 19 of 32 |
| | 1,600,000 | 9.5 | 18.6 | 1.31 | 1.8/6.5; 1.8/6.0 | Pinned. 25 of 32 |
| | 2,000,000 | 8.7 | 21.0 | 1.44 | 1.8/7.6; 1.9/7.4 | Pinned. 24 of 32 |
| | 2,400,000 | 10.0 | 745 | 1.48 | 1.9/8.0; 1.9/6.9 | Pinned. 16 of 32; 39,105 refused |
| | 3,000,000 | 11.5 | 522 | 1.54 | 1.9/7.5; 1.9/7.3 | Pinned. 5 of 32, median 22.4 ms; none refused |

All runs passed verification. The bottlenecks:

1. **Jitter, at 12 nodes.** A write makes two round trips. With one exception the p99 was 2.2 to 3 times the nodes' echo p99, and hardly depended on the rate. No machine
   used 4 of its 8 cores, or an eighth of its disk's bandwidth. At 400,000/s a node received 111 MB/s, which is 70% of the median network limit. The three options at
   240,000/s ran once each and differ as much as their echo does, so they show only that fewer messages save CPU.
2. **Packet rate, when every client writes to every node.** Wrong guess: that two replication peers per node keep the cost flat. Client streams grow with the cluster,
   and each carries up to 1,000 messages/s each way. At 16,667 writes/s per node, CPU per write rose from 92 µs at 12 nodes to 108 µs at 48, while pinned it was 72, 78 and 79 µs at
   12, 48 and 96. The larger effect was on the generators' tunnels, whose echo took 7 to 23 ms. A longer `BatchInterval` helps only partly: it applies from 8 appends in flight
   per stream, and results are not paced. Not tried: an interval that grows with the client's stream count, in both directions.
3. **The slowest machine, when pinned.** The three nodes behind each generator that collapsed at 96 nodes included one that lost 1.4 to 1.7 cores to steal time; those behind the best two lost at
   most 0.2. One generator in 32 is 3% of the writes, so it sets the p99. Leaders then moved away from a slow disk only.

In the overloaded run at 2,400,000/s, one generator got no acknowledgment from one group for 15.7 s, with timeouts and `UNAVAILABLE`. The group's
leadership had moved for balance as the load began. The other generators' longest outages were at most 4.9 s, and in other groups.
See [the leader search](#a-leader-search-that-never-ended).

## Faults at 12 nodes, first series
64 groups. The first three runs have 2,700 payment tenants and 34 MB/s of imports. One run each; all passed verification.

| Run | p99 | Details |
|---|---|---|
| 300,000/s, one zone's disks capped at 60 IOPS for 30 s (e1eced9) | 62 ms | Fsyncs took up to 1.4 s, and the zone handed off all its leaderships. Before the fault, seconds had a p99 of 19 to 26 ms. During it, 26 seconds had 19 to 29 ms and four had 111 to 204 ms. In the catch-up, by snapshots, seven seconds had 102 to 236 ms. 11 refusals; imports 31 MB/s |
| The same at 200,000/s (07ea0be) | 28 ms | 15 to 29 ms before. Four seconds of the fault had 69 to 141 ms, and four of the catch-up 58 to 182 ms. No refusal; imports 33 MB/s |
| 300,000/s, power loss on one machine, restart after 10 s (e1eced9) | 26 ms | Outage 710 ms; 6,632 unknown outcomes, all resolved; 1,880 refusals. Three seconds of the catch-up had 186 to 428 ms |
| 150,000/s, two of the three metadata replicas killed for 26 s (79e8a58) | 20.1 ms | No refusal, and 149,983/s. Creating a tenant timed out. A further node was killed meanwhile, and its groups elected within 86 ms; 847 unknown outcomes |
| 200,000/s, one node added to each zone (07ea0be) | 20.7 ms | 12 groups moved in 25 s with no refusal or unknown outcome. The 5 s windows had 19 ms before, and 20 to 25 ms during the move. The 15 nodes then carried 440,000/s at 22.5 ms |

The metadata group shares its three nodes with a quarter of the data groups, which lose their quorum with it. That run's tenants were in the other groups.

## A leader search that never ended
The SDK canceled each lookup of a search after 250 ms. A lookup queues behind the appends on its connection, so under overload every one was canceled, while the
arriving results kept the nodes marked as up. A test that delays each lookup beyond the timeout reproduced it: no acknowledgment in 20 s. The search now moves to the next replica
after 250 ms but leaves the request open for 10 s, and applies a late answer (b03f27d). A timeout that doubles was not built, because a paused node would then delay the failover by the grown timeout.
That this caused the 15.7 s is an inference; the run kept no client trace.

## Leaders on a slow machine
Each node publishes its mean time from proposal to commit every 250 ms. The limit is 1.5 times the slower of its two peers' figures, plus 2 ms. A cumulative sum of the excess, at most 1 per
interval, must reach 6, so a large excess takes 1.5 s and one stall never counts. The node then gives away a third of its groups per interval while it is over the limit.
It is excluded from balancing for 8 s, doubled at each relapse up to 8 minutes. A handoff for a slow disk counts too: one machine had left and returned four times in 60 s.

| Option | Result |
|---|---|
| An append's own latency as the signal | Not built. It includes `after_key` and key lock waits, so one client could move a node's leaders |
| Round trips of the status messages | Not built. Ten samples a second, on another connection than the entries |
| One peer as the reference | Not built. Two nodes of a cell could then leave in turn, and an overload could move everything to the third |
| Return when the exclusion ends | Not built. Each trial costs about 2 s of bad latency |
| Return only if the node acknowledges as fast as the other follower (7ac471f) | A node that leads nothing can be judged this way. But a short delay of the healthy follower made the two look equal, and two leaders returned for 4 s |
| The same, and a late verdict holds for 3 s | The last acknowledgments of a catch-up kept a restarted node out for longer than the simulator test's 5 s |
| **The same, and a sample counts as at most twice the average plus 1 ms** | Passes both simulator tests |

12 nodes, one run each:

| Fault | Before (65f19e3) | After (7ac471f) |
|---|---|---|
| 15 ms added to what one node sends, 150,000/s | Leaders stay; p99 43 ms | They leave within 3 s; seconds then have 16 to 21 ms, and the run 23.7 ms with the false return above |
| 12 busy loops on one 4-core node, 200,000/s | That node's disk had been flagged before the fault, so no comparison | They leave within 2 s, but as for a slow disk: the starved process sees its flushes late |
| 720,000/s offered to 4-core nodes | | No node was found slow |
| A zone is killed for 5 s, 200,000/s | 18 to over 23 s from the restart to the first leader | 17 to 20 s |

Wrong guess: that the 8 s of required health and one transfer per 2 s made leaders return slowly after a restart. Under load the catch-up takes about 15 s, and dominates. Both were changed anyway: 2 s of readiness, and a plan of
several transfers, one per tick, which counts each twice at its receiver because the other peer sends too. In the simulator a restarted node has at least 9 of 30 leaderships after 5 s.

## Bursts with one replica out
Wrong guess: that a replica which is behind holds the window at its floor. A trace of the scheduler showed every window at 64 KiB anyway. There are two causes.

1. **The tunnel stalls.** Bare UDP between two machines takes 100 to 130 ms for a moment, several times a minute on some pairs, and 40 to 130 ms for seconds when that pair's link is full. A majority
   of three hides that. With one replica out, every commit needs that link.
2. **Throttling that cures nothing.** With one follower left, commits took 12 to 20 ms against a baseline of 3 ms, which is a minimum. That counted as a standing queue. The busy tenants moved to the over-share band, its floor
   decayed to 96 KiB per round trip, or 5 to 10 MB/s, and they stayed backlogged for as long as the delay lasted. The same collapse lowered goodput to 231,000/s when 720,000/s were offered, with half the cores idle.

A zone is killed for 5 s; 28 to 30 s, one run each. The 4-core runs have 240,000/s, and 17 MB/s of imports except where noted.

| Option, on 4 cores | Refused | p99 ms |
|---|---|---|
| Unchanged | 196,034 | infinite |
| `--admission none`, no imports | 0 | 81 |
| A: the over-share floor needs room on a majority only | 239,998 | infinite |
| A, and a floor that carries the rate which has left the in-share band, decaying over 4 s | 188,693 | infinite |
| 1.6 GiB of WAL in memory, so no catch-up reads | 447,674 | infinite, already before the restart |
| One group at a time reads from disk, instead of two | 149,494 | infinite |
| All groups' catch-up reads in one scan in WAL order, no imports | 26,550 | 238; 137 with `--admission none` |
| Standing queue threshold raised by 2 times the baseline; with A; with A and the scan | 25,791; 109,865; 99,388 | 272; infinite; infinite |
| **Raised by 4 times the baseline, at most 16 ms, with A** | 0 | 65 |

| Refused on 8 cores, with 34 MB/s of imports | Unchanged | The last option |
|---|---|---|
| The zone killed at 300,000/s | 758,731 | 64,607 |
| A zone at 60 IOPS for 16 s at 240,000/s | 232,951 | 86,172 |

6a92b63 has the last option, with the allowance limited to 5 s after a replica is out or slow or a backlog waits on a window at its floor, and a floor that follows the usual in-share rate.
A was added because a trace showed backlogged tenants waiting up to 200 ms for one stalled link while the other two replicas committed. The runs show no gain of its own.

Catch-up reads each entry with its own direct read: 4,000 to 9,000 reads/s of 10 KB on each source, which was then flagged slow at times. Removing the reads did not remove the refusals. The scan read
up to twice as much per read, gained no latency, and was not committed.

## Idle cost, second attempt
48 processes with 64 replicas each on an 8-core machine, in % of a core. The three highest were the metadata group's nodes, which woke for a request from every other node each second.
They now send their status to all nodes in one batch, and a node writes to them only if they are silent or have not witnessed its mark (5deab0d).

| | Median | The metadata nodes | Highest other node |
|---|---|---|---|
| Requests; with 30,000 tenants | 4.8; 5.0 | 6.7 to 7.1; 6.5 to 6.6 | 5.2; 5.7 |
| Broadcast; with 30,000 tenants | 4.8; 4.9 | 5.7 to 5.8; under 5.2 | 5.1; 5.2 |

Wrong guess: that a machine of its own would bring a node far below 5%. Twelve 4-core machines with one node and 64 replicas each:

| | Lowest | Median | Highest |
|---|---|---|---|
| Heartbeats answered at once | 1.1 | 4.3 | 5.0 |
| The same, 10 s after a load on 7,500 tenants | 3.8 | 4.7 | 5.8 |
| **Answers wait for the node's own next heartbeat frame** (e9f7000) | 0.9 | 3.5 | 4.2 |

The same work cost four times as much on most machines as on one of them. About half of the profile is outside the event loop, in wake-ups and system calls.

On the final code, 96 machines with 32 replicas each and 30,000 tenants used 2.0 to 6.3%, median 3.6%. Four were above 5%, and none of them was a metadata node. So the limit holds on most of these machines, not on all.

## Rates, second series
The hosts were busier than in the first series: a loaded machine lost 0.25 cores to steal time on average, and the worst 1 to 3. 65f19e3, which has the first series' code apart from small fixes, gave 33.5 ms at 300,000/s on 4 vCPUs, and 7ac471f gave 27 ms on 8.
The 128 machines had six vCPUs each, to limit their cost. No machine was replaced for being slow. The two series are therefore not comparable, and only alternating runs on the same machines compare code. At 200,000/s on 12 nodes:

| Code | p99 ms | CPU per write, µs | Packets/s from a generator |
|---|---|---|---|
| 65f19e3 | 35.8; 31.6 | 85; 84 | 10,100; 10,400 |
| 3ef9280: 2 ms between proposals, and an SDK interval that grows with the stream count | 32.3; 22.8 | 72; 74 | 6,900; 7,300 |
| The same with 1 ms between proposals | 31.5; 26.6 | 80; 80 | 7,200; 7,400 |

Steal time fell during these six runs, which explains more of the p99 than the code does. Other runs of 3ef9280 on these machines: 150,000/s gave 30.8 ms, and 24.6 pinned; 300,000/s gave 43.3, and 37.6 pinned. Two runs of 65f19e3 and 7ac471f on 4 vCPUs
at 300,000/s, the first pinned, the second with imports: 47.6 and 43.8 ms. A comparison of CUBIC with BBR was lost to an error in the run script; its one BBR run gave 39.7 ms.

The rest is 04f4a92, with a new cluster for each run, 7 s of warmup and 13 s scored. All runs passed verification. Steal is the mean and the highest node's, in cores. Packets are those that a generator sends.

| Nodes | Writes/s | p50 | p99 | Cores | Steal | Echo of nodes; of generators | Packets/s | Note |
|---|---|---|---|---|---|---|---|---|
| 12 | 50,000 | 9.8 | 19.8 | 1.00 | 0.21, 0.87 | 2.2/6.8; 2.3/8.9 | 6,900 | |
| | 100,000 | 12.0 | 23.8 | 1.11 | 0.29, 0.84 | 2.6/8.3; 3.0/10.4 | 7,000 | |
| | 300,000 | 14.7 | 37.4 | 1.33 | 0.29, 0.88 | 3.1/25.8; 2.5/9.8 | 7,200 | |
| 12, pinned | 100,000 | 11.2 | 24.4 | 0.96 | 0.37, 1.55 | 2.7/9.4; 2.5/9.5 | 2,200 | |
| | 200,000 | 12.5 | 27.6 | 1.11 | 0.26, 0.94 | 2.6/10.1; 2.7/9.2 | 2,300 | |
| 48 | 200,000 | 11.6 | 27.9 | 1.04 | 0.27, 1.56 | 2.3/9.3; 2.3/13.8 | 10,300 | |
| | 400,000 | 13.2 | 34.0 | 1.18 | 0.25, 1.14 | 2.4/10.8; 2.4/15.5 | 12,200 | |
| | 800,000 | 15.4 | 36.9 | 1.31 | 0.20, 1.02 | 2.7/11.9; 2.8/16.1 | 12,700 | 56 ms in the first series |
| | 1,200,000 | 17.7 | 64.8 | 1.38 | 0.20, 1.71 | 3.0/20.7; 3.0/24.0 | 12,500 | Refused in the first series |
| 48, pinned | 400,000 | 10.0 | 20.9 | 0.95 | 0.13, 0.81 | 2.1/6.5; 2.1/9.2 | 2,200 | 12 of 16 generators under 20 ms |
| | 800,000 | 11.5 | 21.4 | 1.05 | 0.16, 1.31 | 2.3/8.5; 2.1/7.7 | 2,300 | 9 of 16 |
| | 1,200,000 | 13.3 | 34.0 | 1.15 | 0.18, 1.59 | 2.5/14.5; 2.3/7.8 | 2,600 | 2 of 16 |
| 96 | 100,000 | 8.6 | 18.7 | 0.77 | 0.26, 1.54 | 2.1/7.9; 2.2/8.0 | 4,500 | |
| | 400,000 | 12.3 | 62.7 | 1.07 | 0.30, 1.49 | 2.5/11.3; 3.1/47.2 | 12,600 | One generator lost 3.2 cores; the median one saw 29.6 ms |
| | 800,000 | 17.8 | 46.6 | 1.24 | 0.27, 1.24 | 2.9/14.0; 5.4/30.9 | 18,900 | |
| | 1,600,000 | 24.4 | 66.6 | 1.35 | 0.23, 2.09 | 3.2/17.7; 10.2/34.8 | 22,300 | |
| | 2,400,000 | 32.6 | 244 | 1.43 | 0.25, 2.40 | 4.4/35.4; 12.9/55.2 | 21,900 | 7,876 refused, 31 unknown; 4,653 ms in the first series |
| 96, pinned | 400,000 | 9.6 | 18.9 | 0.87 | 0.22, 1.50 | 2.1/8.1; 2.3/7.8 | 2,200 | 26 of 32 |
| | 1,600,000 | 12.5 | 33.3 | 1.06 | 0.23, 1.13 | 2.4/11.1; 2.6/12.2 | 2,300 | 8 of 32 |
| | 2,400,000 | 14.7 | 64.5 | 1.15 | 0.26, 1.94 | 2.8/34.6; 2.7/16.9 | 2,600 | 3 of 32; none refused |
| | 3,000,000 | 17.2 | 1,696 | 1.21 | 0.26, 2.26 | 3.1/41.2; 2.9/29.8 | 2,900 | 2,975,000/s stored; 10,108 refused |

As a control, the same 128 machines then ran eight separate 12-node clusters at once. Their p99 in ms, in the same order in each row:

| Writes/s of each | p99 | The 96-node cluster at that rate per node |
|---|---|---|
| 50,000 | 20.2, 19.5, 22.1, 101, 18.7, 24.6, 23.2, 24.7 | 62.7 |
| 200,000 | 29.3, 23.0, 28.9, 63.2, 26.4, 28.7, 25.9, 27.9 | 66.6 |
| 300,000 | 36.4, 31.2, 36.1, 30.6, 141, infinite, 28.2, infinite | 244 |
| 200,000, pinned | 32.4, 27.8, 30.7, 45.8, 30.2, 35.1, 23.8, 26.9 | 33.3 |
| 300,000, pinned | 38.4, 27.3, 41.0, 29.4, 157, 2,228, 64.8, 35.8 | 64.5 |

1. **Pinned, 96 nodes behave like the eight small clusters together.** The machines set the p99. Over the 32 sets of three nodes and a generator, its rank correlation with their steal time was 0.72 at 1,600,000/s, 0.79 at
   2,400,000/s and 0.43 at 3,000,000/s.
2. **Not pinned, the cluster's size still costs.** The median doubles, from 12.7 to 24.4 ms at 16,667 writes/s per node. The SDK's interval stops growing at 4 ms, or 32 streams, so a generator's packets triple from 12 to 96 nodes and its tunnel queues.
   Not tried: a longer interval, which would add its own delay, and pacing the results.
3. Wrong guess: that leaving slow nodes would bring 96 nodes under 20 ms. It cannot help a slow generator, a stalling link, or a set in which two machines are slow. Over the runs on the 128 machines, 55 leaderships moved for slow commits and 604 for slow
   disks. No run compared it on and off at that size.

The longest outage at 2,400,000/s was 4.8 s, against 15.7 s in the first series. Its cause was not traced.

## Faults at 12 nodes, second series
64 groups, 2,700 payment tenants and, except in the last two rows, 34 MB/s of imports offered. These machines lost up to 1.8 cores to steal time. All runs passed verification. They are worse than those of the first series, and no alternating run
separates the code from the hosts.

| Run | p99 | Details |
|---|---|---|
| 200,000/s, a zone at 60 IOPS for 20 s (2cff08f) | infinite | 140,372 refused. A remaining node lost 1.0 cores and logged a commit delay of 88 ms. No trace |
| The same, with the scheduler traced | 82 ms | No refusal, and almost no backlog in the trace. Nine seconds had 130 to 214 ms; in two of them the echo had 99 ms or more |
| 300,000/s, the same for 23 s (04f4a92) | 408 ms | 47,641 refused, in the catch-up. Echo p99 23 ms |
| 300,000/s, a zone killed for 5 s (3ef9280) | infinite | 526,461 refused; p50 30 ms, echo p99 28 ms |
| 300,000/s, power loss on one machine for 10 s (2cff08f) | 485 ms | Outage 1.3 s; 78,912 refused; 7,143 unknown, all resolved. Echo p99 42 ms. It led again 13 s after its restart. An earlier such run was stopped during its verification and has no result |
| 200,000/s, one node added to each zone (04f4a92) | 26.4 ms | 12 groups moved in 20 s, with no refusal |
| Then 375,000/s on the 15 nodes | 36.1 ms | No refusal |

Not solved: with a replica out, a second slow machine or link still ends in refusals, and single seconds of 130 to 210 ms remain even without a backlog. Most of those were not matched by a slow echo, which samples each link only 25 times a second.

## Clients that write to every node, again

**Question.** On one host, 48 nodes at a sixth of the rate saturate all 32 cores, because an idle loop spends its time on smaller rounds. So only separate machines show whether
48 nodes store as much for each node as 12 do, and whether the clients' packet rate is what stands in the way. That needs 48 nodes and 16 generators, which also form four clusters of 12.

On that host, `scale-out.yaml --variant 48-nodes` stored 501,000/s at 49 µs for each write, with the generator short of processors. Twelve nodes stored their 300,000/s at 65 µs.

The separate machines ran `scale-out.yaml` with one client on each generator and `--admission none`, which leaves the rest of the system to be measured. One run each, on the same machines, with up to 62% steal time:

| Nodes | Stored of offered | p50 | p99 | CPU for each write | Packets/s of a generator | Failed |
|---|---|---|---|---|---|---|
| 48 | 1,199,544 of 1,200,000/s | 17.3 | 1,270 | 62 µs | 37,000 | 18,050 refused; 57,906 unknown |
| 12, second cluster | 300,078 of 300,000/s | 11.1 | 56 | 60 µs | 23,000 | 0 |
| 12, third | 300,029 | 14.8 | 164 | 57 µs | 17,000 | 0 |
| 12, fourth | 299,304 | 17.0 | 868 | 59 µs | 16,000 | 229 refused |
| 12, first. One generator's results were lost | | About 15 | About 3,000 | | 17,000 | |

**The cluster's size does not limit the rate per node. Its slowest triple limits the p99.** Three of the 48 nodes led 96% of the slowest 1%. They were one triple, of which two machines had 30 to 55% steal time for most of the run.
Its links carried less than it was offered, replication took up to 2 s, and its leaders lost their groups. A cluster of 12 with such a triple was as bad. A triple is 6% of the load of 48 nodes, so one in 16 sets the p99, and a larger cluster is more likely to have one.
Leaders cannot escape that, because every commit needs one of the two. Moving tenants takes a minute, and the steal time moved to other machines sooner.

Wrong guess: that the clients' packets are the cost. Each message of results releases the next batch, so with a round trip of many intervals, the interval hardly limits a stream's messages.
fca0b468 lets only the result of the last batch do so, and switched the interval every 4 s. On 48 nodes:

| Batches | p50 | The client's queue; the network | Packets/s of a generator; of a node | Cores of a node |
|---|---|---|---|---|
| Each result releases one | 16.4 | 1.7; 6.6 | 37,000; 20,000 | 1.54 |
| Every 2 ms | 18.0 | 1.3; 8.1 | 42,000; 21,000 | 1.53 |
| Every 4 ms | 17.4 | 2.3; 6.4 | 28,000; 17,000 | 1.54 |
| Every 8 ms | 16.7 | 4.1; 4.7 | 19,000; 14,000 | 1.51 |

Half the packets save in the network what they cost in the client's queue. On 12 nodes, 8 ms added 1 to 4 ms and saved 15 to 20% of the nodes' CPU. It was not kept.
