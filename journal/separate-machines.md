# The redesigned engine on separate machines

## Problem

The engine, admission, SDK and storage had been redesigned on one host. These runs used up to eight clusters of 12 nodes and 4 generators, on the kind of machine
that [scale.md](scale.md) describes. [The last section](#figures-of-earlier-releases) has the method and their figures, and [Performance](../docs/performance.md#separate-machines) the current ones.

The hosts' noise exceeds most effects. In one run on 72 nodes, steal time was 0 to 2.4 cores, with a median of 0.27. One build refused 0 and 642,000 appends on two clusters at the same time.
Latencies below are p50/p99 in ms.

## Refusals during a refill

At 200,000/s, a zone loses its peers for 4.5 s. Six clusters ran each row together, for 26 s. Thousands of refused appends:

| Variant of 3aa9471 | Cluster 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Unchanged | 291 | 0 | 642 | 118 | 0 | 56 |
| No snapshot for a scattered replay | 131 | 106 | 235 | 9 | 0 | 266 |
| Snapshot pages of 256 KiB instead of 4 MiB | 385 | 217 | 469 | 7 | 0 | 312 |
| cd4b575, which also had up to 50,000 unknown outcomes | 10 | 6 | 0 | 0 | 31 | 24 |

Wrong guess: that the snapshots caused them. A trace of the scheduler showed this instead:

1. The election backlogs the busiest payers, so they depend on the over-share band.
2. The one remaining follower of the bad triples answered in 30 to 100 ms. The catch-up limit of 128 KiB then allowed 4 MB/s or less.
3. That follower counted as late for up to half of the time, which closed the band, although every commit waited for it anyway.

| Option | Model: MB stored in 6 s, at a constant and a varying delay | Refill in `flood-leader-change.yaml` on one host, one run |
|---|---|---|
| Unchanged | 18, 20 | 19 s |
| A: the limit grows with each replica's delay | 184, 107 | |
| B: A, and lateness counts from the commits | 184, 143 | Over 24 s |
| **B, but the limit grows only with the commit delay outside the local disk** (0e6772e) | 205, 142 | 9 s |

On the machines the gain is within the noise. These are runs of 20 s, in thousands of failures as the generators printed them during the load:

| Variant | Each cluster | Without a failure |
|---|---|---|
| a06e3ea | 29, 0, 455, 61, 72, 88 | 1 of 6 |
| No catch-up limit for the over-share band | 67, 35, 149, 0, 69, 0 | 2 of 6 |
| The same, and a cut of the in-share window does not hold that band | 0, 0, 9, 124, 0, 0 | 4 of 6 |
| `--admission none` | 0.2, 0, 109, 46, 9, 0 | 2 of 6 |
| e31897f | 25, 47, 0, 5, 121, 99, 5, 189 | 1 of 8 |
| B | 159, not run, 0, 0, 140, 0, 4, 34 | 3 of 7 |
| B, and a cut does not hold the band. The model's slow floods then gave payers 27 ms | 7, 0, 0, 70, 57, 85, 2, 149 | 2 of 8 |

Later, on one quieter cluster, 0e6772e and cd4b575 alternated twice, and none of the four runs refused an append. 0e6772e gave 11.9/490, and cd4b575 15.9/393 and 15.0/537.
The other run of 0e6772e was stopped as its refill ended, 31 s after the partition.

Not solved: with one replica out and another starved of CPU, a triple stores less than it is offered, with or without admission. cd4b575 refused far less there, and queued for up to 12 s.
A busy payer that has been backlogged also keeps a queue of up to 6 s in its SDK, which takes as long to drain.

## The in-share window

The first run at 300,000/s (ed393bf) refused throughout, and cd4b575 after it did not. Wrong guess: that cuts of the in-share window were the cause. The next three runs gave
10.4/32.5, 10.2/29.1 without admission, and 14.0/33.3 for cd4b575. With imports and a slow zone, one run each on one cluster:

| Variant | p50/p99 | Refused |
|---|---|---|
| A cut needs 200 ms of delay, and a tested limit decays over 10 s | 15.8/infinite | 52,210 |
| The same, and an undone cut accepts the whole delay | 14.1/3,326 | 9,839 |
| No in-share window | 14.0/1,278 | 7,900 |
| Unchanged | 12.2/89 | 0 |

None was kept. On another cluster the unchanged code refused 122,542 and cd4b575 237,844.

## Floods fill the link

60,000/s with floods, imports and a slow zone. The follower's delay was 15 to 35 ms on a baseline of 7 to 10, and the leader's disk took 3 to 6. The over-share allowance
takes that for busy processors, and a baseline above 7 ms extends it further.

| Variant, one cluster | Payments | Floods, thousands per second |
|---|---|---|
| Unchanged | 17.7/260, 18.0/84, 21.9/211 | 339, 281, 325 |
| No allowance for processors | 15.9/71 | 271 |
| The same, and no extension | 15.6/67, 16.3/114 | 234, 269 |
| cd4b575 | 13.5/42 | 99 |

Neither was kept. They come nowhere near the p99 without floods, and backlogged payers drain through the same band. Near its highest rate this network gives the roofline a p99 of 27 to 305 ms.

## Round timeout

`roundTimeoutDivisor` 10 gave 12.0/27.8 at 300,000/s and 47 µs of CPU per write. 20 gave 12.6/30.7 and 52 µs. That is one pair, so the value stayed 20.

## Larger clusters

These ran option B. At 375,000/s each, with pinned clients, eight separate clusters stored 2,780,000/s together, and seven of them refused appends. So the machines, not the cluster's size,
limit the pinned run at 3,000,000/s. Unpinned clients still pay for the size: at 200,000/s per 12 nodes, the median is 10 to 14 ms at 12 nodes, 17 at 48 and 30 at 96.

These runs were stopped 9 s after the load, before their verification had ended. In the two whose logs were read, replicas had fallen behind and needed snapshots, which its last step waits for.

| Nodes | Offered | Stored | Failures printed during the load |
|---|---|---|---|
| 96, pinned | 1,600,000/s | 1,595,000/s | 6,138, at 2 of 32 generators |
| 96, pinned | 2,400,000/s | 2,329,000/s | 170,576, at 8 of 32 |
| 48, pinned, two clusters | 1,500,000/s | 1,446,000/s; 1,347,000/s | 327,873; 1,339,017 |
| 48, the second cluster | 800,000/s | 798,000/s | 3,566 |

Several runs on 12 nodes were stopped in the same way. In one, at 300,000/s without a fault, a follower had needed snapshots. No verification that ended found a wrong answer.

## Where the median goes

Later runs used sets of three nodes and one generator, at a quarter of the rates. The median at 15,000/s was 9.5 ms against the roofline's 5.1. Wrong guess: that the rounds and the SDK's
batching made the difference. Separate runs seemed to confirm it (9.9 ms, and 6.2 with a round timeout of 0.1 ms), but that was noise. Changing the setting every second of one run removes it:

| Median, two sets of machines | 15,000/s | 75,000/s |
|---|---|---|
| Roofline, run before | 4.5; 4.1 | 5.1; 5.5 |
| Unchanged | 5.3; 5.0 | 9.7; 6.7 |
| No wait between rounds | 4.8; 4.4 | 8.7; 6.4 |
| A round timeout of 0.33 ms | 4.7; 4.5 | 9.0; 6.5 |
| Flushes always overlap | 5.1; 4.7 | 11.2; 6.7 |
| An SDK interval of 0.4 ms | 5.0; 4.7 | 10.8; 6.6 |

The cause was the WAL's first pass over new blocks. A flush took 2.0 to 2.4 ms for the first 20 to 25 s, and 0.5 to 0.9 ms once segments were recycled. An acknowledgment waits for about 1.7 flushes.
The roofline writes its ring before it starts, and every earlier run had ended within that first pass. In the steady state, 5.0 ms are 2.3 for the commit, 0.5 for the round, about 0.5 for the SDK's batch,
and the client's round trip. None of the variants was kept: each gains at most 0.6 ms on a quiet set, for more entries or flushes.

## A slow zone exposes the other link

With a zone at 150 ms and 75,000/s, most seconds had a p99 of 15 to 35 ms, and one in about ten had 60 to 200. A ping over the same link had the same delay. The period of 10 s is that of BBR's round-trip probe,
which is these kernels' default. CUBIC on the peer connections (73446b0) gave a p99 of 42, 37, infinite and 4,456 against 67, 117, 311 and 86, and the period stayed. So the stalls probably come from the tunnel below. It was not kept.

The same commit has the link queue of 0.5 ms from [link-priority.md](link-priority.md#a-shorter-queue).

## Unpinned clients

Thirty-two clients on three nodes have as many streams as one client on 96. At 50,000/s, SDK intervals of 1, 4 and 8 ms gave medians of 10.6, 12.6 and 14.4 ms. Ignoring results as a trigger gave 12.0 and 13.3 for the last two.
So fewer messages do not help there, and the setup does not reproduce the cost of 96 peers.

## A follower that is behind when a zone slows down

In one of three runs with a zone at 60 IOPS, a follower in another zone had fallen behind just before, and had been offered snapshots from a leader in the zone that then slowed down. A catch-up is urgent only if no quorum is current without it, and
the slow disk counted as current. Four groups committed through that disk or not at all until the cap ended: an outage of 5.9 s, 97,847 refusals and 16,383 unknown outcomes.
The rule for a congested link is the likely reason why the follower was behind.

The simulator showed a similar wait: a follower returns over a path that is 8 ms longer while the other one's fsync takes 150 ms, and the p99 is still 209 ms after 2 s. Counting a catch-up as urgent
whenever the quorum includes a persistently slow disk did not change that figure, and was not kept. A later [fix](bugs/lagging-follower-beside-slow-disk.md) did.

## The builds of the published figures

| Rows | Commit |
|---|---|
| The plain rates, the events, and the first pair with 200 clients | dd4cfbc |
| Slow zones, floods and capped disks | 36ceb68 |
| The others, and the history check | fea9de8 |

Left out: two pairs with 200 clients whose generators missed the start time, and two during which a test suite ran on a generator (9.5/22 and 12.7/31; 13.0/104 and 18.9/112, with 7 refusals).
A power loss that was meant for the next run hit the verification of the floods on capped disks. That run failed for the restart alone.

Many runs without a fault copied snapshots, also on quiet machines. That was not traced. If the rule for a congested link leaves those followers behind, it costs more than its one measured case shows.

## The paired limit on five machines

Three nodes, a generator for 75,000 payments a second and one for their neighbors: `flood-paired.yaml --variant five-machines`, with the slow zone throughout. Three sets of machines ran the three builds in turn.
The payers' generators had up to 67% steal time. Cells have the p50 beside the neighbors; the median pair's p99 beside them and alone; and the refused payments, of 14 million.

| Build | First set | Second set | Third set |
|---|---|---|---|
| 539e5c50 | 14.7; 490, 172; 97,707 | 23.3; 363, 207; 7,959 | 99; infinite; 1,331,870 |
| The same with `--admission none` | 371; 1,036, 191; 80,954, and 112,050 unknown | 201; 444, 79; 1,510, and 42,469 unknown | 232; 856, 216; 0 |
| c141ecf | 18.9; 268, 195; 47,654 | 25.5; 778, 159; 107,286 | 5,866; infinite; 6,131,801 |

No run passed. Without admission, the floods fill the tunnel until heartbeats are late, and leaders lose their groups.

**The p99 of about 190 ms without neighbors is the tunnel's.** In the first run, the link between the two fast nodes had 23 stalls of replication in 206 s, most of 250 to 400 ms. In 20 of them, a UDP ping on that link took 57 to 148 ms too.
A commit then waits for the link or for the slow disk's 150 ms. That is about 3% of the time, so no system that sends entries directly can have a lower p99 there.
A relay through the slow node, whose network is fine, could. It was not built: it would be a second path for entries and acknowledgments, for a fault that was seen only on this tunnel.

**Every refusal with admission had one cause.** Over 99.8% were `THROTTLED`, for payers that a stall had put behind their shares: [the chain](time-breakdown.md#why-the-slowest-were-slowest) is the same as on 12 nodes.
The rest had waited a second for a group that was not committing. In the third set's run, both fast nodes had 25 to 55% steal time for 80 s, and replication took 20 to 90 ms.

**Snapshots went only to the slow zone.** The three runs of 539e5c50 and the run on 12 nodes copied none to another follower, and the two healthy zones led 7 to 10 groups each. One run of c141ecf copied five to a healthy node.
The slow node gets only what the links leave, so floods put it behind, and with 10 s of retention a snapshot is then the cheaper way. It also received less while it had steal time: 35 to 75 MB/s at 20%, against a write rate of 80.

### Two wrong guesses

Each was switched within one run, on three sets of machines.

| Guess | Variant | Result |
|---|---|---|
| The link window collapses under steal time, and starves the slow node | f1f1b986, beside floods: the present rule; cuts that need three rounds, and faster growth; cuts that need a queue to the other follower too; a fixed 4 MiB | The slow node wrote 116, 125, 108 and 123 MB/s; 120, 118, 102 and 124; and 94, 97, 85 and 94. The present rule's window was 1 to 2.8 MB, far above its minimum. The steal time of those slow nodes was under 14%, so the case that prompted the guess did not recur |
| BBR, these kernels' default, makes the stalls: its probe holds a peer connection at 4 packets for 1.2% of the time | f9a1c84f: BBR and CUBIC on the peer connections, without admission | Replication's p50/p99 was 4.5/26 and 4.0/74; 7.4/306 and 6.5/139; 4.5/39 and 4.3/119. Both had over 200 KB unsent in 1 to 8% of the samples |

With an MTU of 1,500, four packets are a fortieth as many bytes, so BBR's probe may matter there. That was not measured.

### The balancer

A node counted as a source of moves only if it was stable, and so did every group with a replica on it. Overload itself makes a node slow, which excludes it for 8 s to 8 minutes, so an overloaded triple could not shed load.
Only a target must now be stable. In the simulator, a triple with six payers and a slow disk kept them all, and now gives two away. `hot-triple` was not repeated on separate machines.

## Shards let floods raise their own limits

With five shards as the default, the same paired runs had a median of 69, 186, 114 and 107 ms beside the neighbors, where one shard had had 15 to 23 on all but the noisiest machines.
In one run whose p99 was 13.6 ms without neighbors, it was 260 to 277 with them, and the floods got 160 MB/s, as without admission. The metrics showed a baseline of 90 to 190 ms, and windows of up to 19 MB.

A probe holds only the floods back, for one drain time. Where the payers use a fraction ρ of a path, ρ of the queue remains, and counts as baseline. The floods may add 75% of the baseline, so from ρ = 0.57 on the two raise each other.
A full probe had prevented that, by holding the payers at a third of `point_capacity` too. But each of four data shards had that whole rate, which is more than the payers sent.

The admission model, at ρ = 0.76 with jitter and steal time, two seeds, p50/p99 in ms. Four times the least rate stands for four shards.

| Variant | Seed 0 | Seed 1 |
|---|---|---|
| One shard | 21/253, with 532 refusals | 27/132 |
| Four times the least in-share rate | 110/207 | 102/229 |
| The same, and the least window too | 177/282 | 118/222 |
| Four times the rate; every probe waits while the queue drains | 68/116 | 95/181 |
| Four times the rate; the allowance stops growing at a baseline of 8 ms | 78/141 | 72/124 |
| The same, and floods do not get what the in-share band leaves of its rate | 34/90 | 32/81 |
| **One shard's rate; those two rules, at 14 ms** | 24/104 | 28/115 |

The sixth row has the best tail, because no payer is ever held. It was not chosen: with four times the least rate, payers whose shares exceed a slow disk would not be limited either. A bound of 8 or 10 ms failed the model's test that slower flushes idle no disk.
On one busy host with a modelled disk at ρ = 0.71, dividing the rates alone gave a median of 109 ms against 145, and 65 with one shard. Its p99 was worse: 2,785 against 627, with 530 refusals, like one shard's 1,999 and 161. Holding payers in a probe backlogs them.

The fix was not compared with its base on the same separate machines: they had become too noisy to tell any two builds apart. In [the second table](time-breakdown.md#second-table), the baseline beside floods was 13 to 36 ms and the windows up to 2.8 MB, so the queue is bounded, but still long.

### What remains in the model

`TestPaymentsAreNotRefusedBesideFloodsWhileTheCapacityVaries` has the machines' conditions, and refuses payments at six of eight seeds while floods get about 30 MB/s. In the seed that was traced, the two leaders' windows part: one falls to 15 to 50 KB and the other has 2 MB.
The payers that a stall or a full probe has backlogged at the first leader then wait behind that window. None of these was kept, because each fails tests that guard other promises:

| Variant | Refused, in eight seeds | Median, ms | Fails |
|---|---|---|---|
| Unchanged | 103,941 | 20 to 33 | |
| Floods count from the lowest of the five probes, as imports do | 5,981 | 19 to 25 | Six tests: floods lose up to a sixth on busy processors, and established tenants do not give way on a slower disk |
| No full probe beside floods | 11,063, in one seed | 25 to 73 | Two, narrowly: 17.8 ms for 17, and 7% of the payments over 100 ms for 5% |
| The same, and no queue stops the in-share rate's growth beside floods | 0 | 20 to 64 | Four: payers whose own rates exceed the disk count as floods too |

So admission lacks a way to tell whose queue it is. It holds the payers for one that the floods have made.

## The release on separate machines

Admission, the shards' windows and the priority of sorting and the archive have changed since the runs above. One host has no links that floods can fill, and its disks do not fill in 10 minutes. So only separate machines can answer:

1. Does the paired limit hold on five machines, and what does admission cost payers that are alone?
2. In 10 minutes of `main-job-production.yaml`, do floods still outrun sorting and the archive? Are payments refused while floods are served?

The second needs 12 nodes, 8 generators and an S3 server with about 200 GB. The first runs on four sets of five of those machines. One more machine runs `soak.yaml` for its 30 minutes meanwhile.

A model that wrote none of the code ran 5fff841c. Each machine first touched 26 of its 32 GiB, which did not remove the steal time. **No run passed, and no verification found a wrong answer.**
Later changes to admission and to the archive's backlog (aec4ee94, c5dbbbe7, 22e7ebd0) have not run on separate machines.

### The paired limit

`flood-paired.yaml --variant five-machines`, with a warmup of 20 s and a ramp of 8 s, once on each of four sets. Times are in ms.

| Steal time of the two leading nodes, % | p50 without neighbors; beside them | The median pair's p99, without; beside | p99 beside them | Refused, of 13.9 million | Floods; imports, MB/s |
|---|---|---|---|---|---|
| 4, 5 | 9.2; 14.1 | 135; 210 | 112 | 0 | 44; 17 |
| 3, 21 | 14.9; 38 | 132; 307 | 1,999 | 3,831 | 72; 8.4 |
| 15, 18 | 17.6; 39 | 483; 692 | 2,720 | 16,585 | 56; 10.5 |
| 5, 62 | Overloaded in both | Infinite | Infinite | 4,278,731 | 1.0; 0.2 |

The first three had an import in every period. The refusals that were traced, in the second row, began after a leading node had had 20 to 50% steal time for 5 s.
The busiest payers were then beyond their shares for 7 s, and floods were served meanwhile. The last set stored 52,000 of 75,000 payments a second, and its floods gave way.

### Payers alone

Two clusters ran on the same five machines, one with `--admission none`. They took turns in periods of 14 s, each a step from idle to 75,000/s, which two generators shared. Cells are the p50/p99 of the stored payments in the traces.

| Highest steal time of a node in a period | Healthy, three periods each: admission; none | A slow zone, four periods each: admission; none | Refused: admission; none |
|---|---|---|---|
| 21% | 11.5/47; 10.7/30 | 11.4/71; 12.7/83 | 0; 0 |
| 31%, in a period without admission | 8.8/21; 9.3/56 | 8.8/60; 9.4/102 | 0; 0 |
| 55% | 18/721; 21/272 | 12.4/4,687; 11.5/2,059 | 37,380; 5 |

The first two sets show no cost of admission. The third set's refusals fell in one period, in which the leading nodes had 29 and 55% steal time. They had 25 and 41% in the next, which had no admission, so that pair does not isolate it.

### Production

12 nodes with 24 GB free, 8 generators, and SeaweedFS on 14 small machines behind a loopback gateway on each node. The eight machines with the least steal time so far became the leading nodes.
A ramp of the payers and their tail to 300,000/s in 90 s had its first refusals in the last second. **Wrong guess: that the machines therefore carry 250,000/s.** At that rate one triple refused payments from 33 s on, before any neighbor,
while one of its nodes had 21 to 44% steal time. The second run has the rate of [the earlier one](time-breakdown.md#the-disks-fill). No rate between them was tried.

| `main-job-production.yaml`, 622 s, one run each | 250,000/s | 120,000/s |
|---|---|---|
| Steal time of the leading nodes; of the payers' generators, % | 1 to 11; 3 to 12 | 2 to 17; 3 to 25 |
| Idle time of the leading nodes, % | 23 to 41 | 26 to 38 |
| p50 of the stored payments between the neighbors' periods; beside them, ms | 52; 114 | 26; 69 |
| Their p99 | 5,303; 5,502 | 2,448; 2,434 |
| The median pair's p99 | Infinite | 117; 287 |
| Payments refused | **12,646,236 of 145.5 million:** 6.8 million `THROTTLED`, 5.7 million `DISK_FULL`, 165,000 `UNAVAILABLE` | **24,525 of 69.9 million:** 21,987 `THROTTLED`, 2,538 `UNAVAILABLE` |
| Unknown | 41,216 | 2,006, after one generator had closed connections |
| Floods; imports, MB/s | 152; 8.5 | 300; 23 |
| The tail's p99, s | 98 | 26 |
| Each leading node's highest archive lag, s | 290 to 604 | 79 to 396 |
| The least free space, GB | 0.5 | 9.3 |
| Longest outage, s | **17.4** | 0.8 |
| Verification | Seven generators finished. **One did not:** a read timed out at a node of the slow zone, which had 37% steal time | All finished, and read back 74 million appends |

At 120,000/s no disk filled, where 20603ad7 had refused 2.9 million payments as `DISK_FULL`. The first payment failed at 383 s. All refusals were in one triple, from 476 s on, while one of its nodes had about 30% steal time.
The floods stored about 220 MB/s in the whole cluster meanwhile. The slowest 1% mostly waited in the generator and the SDK.

At 250,000/s [the archive fell behind, and the disks filled](bugs/floods-starve-archive-and-sorting.md#on-separate-machines). In the outage, one follower of the group was full, and the slow one was copying a snapshot. It ended when the first had space again.

The soak test is in [many-tenants.md](many-tenants.md#soak).

## Figures of earlier releases

12 nodes in three zones and 4 generators are virtual machines with 8 AMD EPYC vCPUs, on a user-space tunnel with a round trip of about 2 ms. They were the 32 of 40 machines
with the least steal time in one trial, as two clusters. Even so, the worst node of each run lost 1.1 to 3.4 cores and the worst generator up to 4.1, so equal runs differ widely.
The *roofline* is a program that only replicates and fsyncs; its figures are the median generator's.

These are the runs whose [builds](#the-builds-of-the-published-figures) are listed above. Each run is [`fairlog bench --endpoints`](../docs/benchmarking.md#a-running-cluster) on a new cluster, with 2,700 payers, Zipf 0.7, 10 s of retention, 6 s of warmup and 10 to 20 s scored.
The two sides of a row alternated, and cells are p50/p99 in ms. No verification found a wrong answer.

| Load | Roofline | fairlog | Limit |
|---|---|---|---|
| 60,000/s, after 30 s of warmup | 7.7/20, 8.9/20, 7.4/17 | 8.0/18, **10.6/25**, **11.6/43** | 1.5 ms more; 1.15 times |
| 300,000/s, after 18 s | 8.3/22, 10.2/26, 11.9/144 | **12.6/30**, 10.7/**90**, **15.7**/60 | The same |

Nothing was refused, but after the step to 300,000/s the p99 was up to **2.2 s** for up to 6 s. Until a new node's WAL recycles its segments, the median is 1 to 3 ms higher.
On quieter sets of three nodes at a quarter of the first rate, the median was 0.8 and 0.9 ms above the roofline's.

| Load; condition | Without the condition | With it | Limit of the p99 |
|---|---|---|---|
| 150,000/s and imports; a slow zone | 13.1/55, 13.1/52, 13.3/64 | 13.2/59, 15.2/52, 14.7/60 | 1.25 times |
| 300,000/s and imports; a slow zone. The p99 of the quieter half of the payers | 71, 48, 38 | **135**, **167**, **4,424** | 1.5 times |
| 60,000/s, imports and a slow zone; floods, which got 273,000 to 312,000/s | 12.4/40, 11.8/35, 13.5/37 | 17.0/**67**, 19.8/**145**, 18.6/**104** | 1.25 times |
| 100,000/s; 200 clients instead of 4 | 11.5/26, 12.9/58, 9.9/20, 11.7/26 | 15.8/**37**, 15.0/50, 14.4/**34**, 12.3/**30** | 1.15 times |
| 60,000/s, all retained; disks capped at 3,000 IOPS and 125 MiB/s | 9.0/25 | 9.3/27 | 1.25 times |
| The same; also floods, imports and a slow zone | | 18.2/**4,227**; **3,611** refused | |

In the third run at 300,000/s with a slow zone, **259,743** appends were refused, **2,689** of them of the quieter half. The other two refused none.

| Event at 200,000/s, with retries | Longest outage, ms | Refused | Unknown |
|---|---|---|---|
| A machine loses power for 4 s | 269, 288, 241 | 0, 0, 0 | 0, 0, 0 |
| A machine is silent for 4 s | 363, 292, 275 | 0, 0, 0 | 0, 0, 0 |
| A machine's network has 200 Mbit/s for 12 s | 693, 157, 335 | **83**, 0, 0 | **54**, 0, 0 |
| A zone's disks have 60 IOPS for 12 s | 57, **5,883**, 218 | 0, **97,847**, **3,786** | 0, **16,383**, 0 |

- With half of 150,000/s sent to three nodes for 140 s, automatic moves brought the disk write rates within 15% of their mean after 100 s. The last sample had **29%**, and **15,780** appends were refused.
  In a second run the rates stayed **about 55%** from the mean, probably because a node that is catching up takes part in no move.
- `fairlog check --endpoints` found no violation in 100 s of three partitions and of power losses on one node, one zone and all nodes. Each power loss emptied the runtime directory.

The tunnel's MTU is 60,000 bytes. With 1,500, on 16 unselected machines with a round trip of about 3 ms, and before the WAL recycles:

| Load | Roofline | fairlog |
|---|---|---|
| 30,000/s | 6.1/16, 6.4/15, 6.9/15 | 9.2/**21**, 9.3/**23**, 8.0/16 |
| 60,000/s | 6.5/16 | 10.9/**25** |
| 30,000/s, imports and a slow zone | | 11.8/**65** |

| 128 groups and 3,750 tenants per 12 nodes, Zipf 0.6, 2 s of retention; one run each, on unselected nodes | Offered | Stored | p50/p99 | Refused in 10 s |
|---|---|---|---|---|
| 48 nodes | 800,000/s | 800,000/s | 16.4/**50** | 0 |
| 48 nodes, `--pin-groups` | 1,200,000/s | 1,199,000/s | 11.3/**4,227** | **68,356** |
| 96 nodes | 1,600,000/s | **1,573,000/s** | 29.4/**infinite** | **169,222** |
| 96 nodes, `--pin-groups` | 2,400,000/s | **2,339,000/s** | 11.3/**infinite** | **214,945**, and 133,722 unsent |
| 96 nodes, `--pin-groups` | 3,000,000/s | **2,989,000/s** | 13.5/**4,817** | **222,404** |
| Eight clusters of 12 on the same machines, `--pin-groups` | 3,000,000/s | **2,983,000/s** | 10.2 to 18.3/**31 to infinite** | **173,613**, in three of them |

### Causes of the misses on separate machines

| Miss | Cause |
|---|---|
| The plain rates | Probably steal time: the three runs at 60,000/s had a generator that lost 2.0, 2.5 and 3.8 cores. The wait between rounds costs 0.5 ms |
| A slow zone at 300,000/s | Each commit waits for one particular machine, and for a link that stalls for 60 to 200 ms about every 10 s. Two machines also lead what three did. The refusals were not traced |
| Floods | They share the payers' generators and links. Admission does not see a queue on a client's link. The run with capped disks was not traced |
| 200 clients | The generators send twice the packets, and the tunnel's delay grows with them |
| 48 and 96 nodes | With pinned clients, probably the slowest machines, because small clusters on them refuse about as much. Without, a generator sends twice the packets per write |
| 60 IOPS | In the second run, a follower in another zone was already behind. Its catch-up got no priority, so its groups depended on the slow disk |

## Figures before the work on noisy paths

Nodes and generators are virtual machines with 8 AMD EPYC vCPUs, on a user-space tunnel with a round trip of 2 ms when idle. Their hosts are shared, and withheld up to 66% of a node's processors, so equal runs differ widely.
Each row is one run of [`scripts/benchmark-machines`](../docs/benchmarking.md#separate-machines), on builds that precede d8d531df's last changes to admission. Two round trips and a flush take at least 4.4 ms there. A program that only replicates and fsyncs has a p50 of 6.9 to 15 and a p99 of 22 to 64 at 300,000/s.
Percentiles are those of the stored payments, in ms. No verification found a wrong answer.

| Load | p50 without neighbors; beside them | p99 | Refused payments | Floods; imports, MB/s |
|---|---|---|---|---|
| `main-job`: 12 nodes, 300,000/s, a slow zone. Its two triples on healthy machines | 19; **51** | **1,879; 2,368** | **0.1%** | 176; 8.6, in all |
| Its two triples with a node at 58 or 66% steal time | **337; 346** | **7,119; 7,023** | **About 30%** | |
| `main-job-production` for 10 minutes at 120,000/s: TLS, 2,700 clients, a tail, an archive, a slow zone. 2 to 17% steal time | **26; 69** | **2,448; 2,434** | **0.04%** | 300; 23 |
| The same at 250,000/s, which the machines do not carry. 1 to 11% steal time | **52; 114** | **5,303; 5,502** | **8.7%**, nearly half `DISK_FULL` after 6 minutes | 152; 8.5 |
| `flood-paired --variant five-machines`: 3 nodes, 75,000/s, a slow zone. Three sets with up to 5, 21 and 18% steal time | 9.2; 14. 15; **38**. 18; **39** | Median pair: **135; 210**, **132; 307**, **483; 692** | 0, **0.03%**, **0.12%**. A fourth set, with 62% steal time: **31%** | 44; 17. 72; 8.4. 56; 10.5 |
| `scale-out` on 48 nodes with `--admission none`: 1,200,000/s from clients that write to every node, at 62 µs of CPU each | 17 | **1,270** | **0.03%**; 0.1% unknown | |
| The same machines as clusters of 12, at 300,000/s and 57 to 60 µs | 11 to 17 | **56 to about 3,000** | | |

At 250,000/s, one of eight generators' verifications timed out. [The journal](time-breakdown.md) divides these latencies into phases, and the machines' time by its use.

| Miss | Cause |
|---|---|
| The median without neighbors | Round trips in the loaded tunnel are about 80% of it |
| The median beside neighbors | Floods keep a queue in the links |
| A p99 of 190 ms or more with a slow zone | The link between the other two nodes stalls for 3% of the time |
| A p99 of seconds, and `THROTTLED` | The busiest payers fall behind after such stalls, or a second replica or a generator is starved of processors |
| `DISK_FULL` | [Sorting and archive uploads fall behind](bugs/floods-starve-archive-and-sorting.md) while floods continue. The nodes had 24 GB free. |
