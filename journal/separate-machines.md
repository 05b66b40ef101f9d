# The redesigned engine on separate machines

## Problem

The engine, admission, SDK and storage had been redesigned on one host. These runs used up to eight clusters of 12 nodes and 4 generators, on the kind of machine
that [scale.md](scale.md) describes. [Performance](../docs/performance.md#separate-machines) has the method and the final figures.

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
