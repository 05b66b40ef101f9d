# Stalls of the fast link

## Question

With a slow zone on [separate machines](time-breakdown.md#what-stands-in-the-way), the slowest 1% of the payments wait about 100 ms for the link between the two fast nodes of a triple.
In some of those episodes the UDP pings of both machines stay fast. Are they retransmissions, the kernel's congestion control, or a queue of our own? Loopback loses no packet, so one host cannot tell.

The smallest cluster for that is one triple at a quarter of the main job's load: three nodes and three generators.

## Method

Virtual machines with 8 vCPUs and under 0.4% steal time, on a user-space tunnel with a round trip of 1 to 2 ms. Their kernels' default is BBR. `ss -ti` sampled the peer connections every 45 ms.
A control program echoed 45 MB/s over one plain TCP connection for 45 s, without fairlog.

## The network stalls between some machines

At an MTU of 60,000, a quarter of `main-job-tls.yaml` ran twice on the same three nodes, with another zone slow. Each cell is one run.

| The fast link | The control's p99, ms | The payments' p50; p99 at 53940893 |
|---|---|---|
| First and third node | **178,** with five stalls | 8.8; **216** |
| First and second node | 2.8, with none | 7.4; 21.4 |

In a stall, the connection's round trip rises to 50 to 100 ms for 200 ms, it carries about 15 MB/s each way, and it retransmits nothing. Pings pass meanwhile. The control stalls alike with Reno and with BBR.
So these stalls are the network's, and the p99 of 119 to 144 ms on twelve machines probably has the same cause. Two of the four pairs that the control tried had them.

Beside floods and imports, the better link had such episodes too, at 100 MB/s and more. The p99 beside them was 45 and 86 ms in two runs, and 39 and 44 with Reno, against 7 to 10 in most periods without them. The control did not run at that rate.

## BBR stalls any busy connection at an ordinary MTU

About every 10 s, BBR probes the round trip with a window of 4 packets for 200 ms. At an MTU of 60,000 that is 240 KB, and payments in those periods were no slower than the others. That is why [earlier comparisons](separate-machines.md) found nothing.
At an MTU of 1,500 it is 6 KB, or 4 MB/s. Three nodes with a slow zone then took 25,000 payments a second for 45 scored seconds, with both builds in turn.

| Congestion control | p50, ms | p99 | Windows of 5 s with a p99 over 20 ms |
|---|---|---|---|
| BBR | 4.5, 4.3, 5.0 | **98, 93, 94** | 20 of 27 |
| Reno | 4.2, 4.6, 4.9 | **20.7, 18.7, 54.5** | 11 of 27 |

With BBR, the median payment during a probe took 39 to 42 ms. The remaining slow windows were not traced, and resemble the network's stalls.

## Decision

Nodes and the Go SDK replace BBR by Reno on their sockets, and leave any other algorithm.

| Option | Assessment |
|---|---|
| CUBIC | A process without privileges may only set the default and Reno. At these windows CUBIC behaves like Reno |
| Always Reno | It would override DCTCP or CUBIC, which have no such stall |
| Advise operators to change the default | The default would stay wrong on hosts that use BBR |

The cost, which was not measured: on a long path that loses packets, imports and reads get the throughput of a loss-based algorithm instead of BBR's. The Python and TypeScript SDKs cannot set the option, so their own hosts' default applies to what they send.

## Faults on slow links

[The faults at the full rate](time-breakdown.md#faults-at-that-rate) ran twice more, on twelve machines without steal time. Every answer was verified.

| | e31ff65d | 544fee01, which shares a link's jitter between shards |
|---|---|---|
| Nodes of the cut zone that had caught up after 6 s; after 26 s | 2 of 4; 3 | 2 of 4; 3 |
| Longest outage at the next fault, ms | 6,170 | 3,358 |
| Refused; unknown, of 42 million | 222,197; 45,464 | 34,589; 49,627 |

The same node was last in both, and in a third run with traces. Wrong guess: that its link windows had collapsed. They had 0.4 to 3.6 MB, and its pings took 30 to 59 ms instead of 2, so the path to that machine was full.
It received about 140 MB/s, of which the load took 105. Another node's link to one peer carried about 65 MB/s for the control program. In the second run, the catch-up over that link raised the leader's commits to 200 ms, and about 9,000 payments were refused.
The second outage was 272 MB over one link, at about 80 MB/s.

In the first run, four groups needed a second snapshot 10 s after their first. Not traced; these volumes have 8 GiB, so the WAL that is kept for a follower covers about 15 s.
