# The quorum's traffic first

## Problem
A leader sent a slow replica up to 48 MiB at once, and a recovering one at least 1 MiB, through the same link as the entries that its commits
wait for. With nodes capped at 280 Mbit/s, a replica's catch-up raised the p99 of 20,000 writes/s from 20 ms to seconds.

## Options
| Option | Assessment |
|---|---|
| Limit by the durable acknowledgment's delay | It contains the disk, so a 150 ms disk would look like a full link. Not built |
| The kernel's round-trip time from `TCP_INFO` | It omits the event loops, but delayed acknowledgments inflate it, and the simulator cannot test it. Not built |
| **A ping behind the spare bytes, and a window that follows its delay** | One small call per 128 KiB, or per half of a smaller window. A node of the first release answers it with a refusal, which serves too |

## Results
In the simulator a leader's link carries 1.5 copies of the payments. Without the window a fifth of them were not answered within their second.
With it their p99 is below 20 ms, and the slow replica receives 49% of the entries, which is all that is left.

Three virtual machines with 4 cores, two of them capped at 280 Mbit/s, 20,000 writes/s of 1 KB, and the third node partitioned for 4 s.
The figures are for the 13 s after the partition. Steal time was 2 to 21% in the first two rows.

| Version | p99 of three runs, ms | Refused in the whole run |
|---|---|---|
| No window | 2,654; 1,327; 2,310 | 332; 340; 158 |
| The window applies to any follower with the disk's slow flag | 1,851; 31; 885 | 13,118; 0; 5,491 |
| It applies only after the health verdict too | 120; 67; 311 | 0; 0; 0 |

The first two rows alternated. The third ran afterwards, from a later commit and without erasing the previous run's tenants, so its disks were quieter.

Wrong guess: that the slow flag identifies a spare replica. One flush sets it. In the two bad runs the second node's disk had an fsync p99 near 20 ms, and
that node ended up needing snapshots. The likely cause is that it was limited and fell behind, so that the quorum had to wait for it when the third node failed.

## Pages
Snapshots and moves fetch pages of 1 to 4 MiB, and one took up to 120 ms of a 280 Mbit/s link. In the simulator, a refill over a link that carries three copies
of the payments left 79 of 500 unanswered within their second.

| Option | Assessment |
|---|---|
| Pages no larger than the window | Not built. At 16 KiB, a copy would cost the source's disk 256 times the reads |
| **Send each page in parts, as spare bytes** | The worst second's p99 is 12.6 ms. The caller asks for parts, so a node of the first release is unaffected |

## A follower's inbound link
One of three machines was capped at 200 Mbit/s each way, at 37,500 writes/s and 10 MB/s of imports. Its disk was fast, so it was no spare follower. The other two leaders
sent it 40 MB/s, its pings took over a second, and the groups that it led lost their leader.

| Signal | Assessment |
|---|---|
| One slow ping | Not built. These links stall for 130 ms several times a minute, and a follower that is behind cannot hide the other one's stall |
| The health verdict | Not built. It takes over a second for a slow link, and the election timeout ends first |
| **A queue above 60 ms that has grown during a round trip, while the other follower has none** | Below |

| | Longest outage, ms | Refused | Unknown | Seconds with a p99 over 100 ms |
|---|---|---|---|---|
| Before, one run | 1,249 | 2,295 | 964 | 7 |
| After, on two sets of machines | 98; 327 | 0; 0 | 0; 0 | 3; 2 |

Wrong guess: that one ping shows whether the other follower has a queue. In a run without a fault, a machine that lost 1.5 cores to steal time had queues of 30 to 160 ms to both
peers in turn. As a leader it left both healthy followers behind, in different groups, and handed off only after 30 s. The other follower must now have had no queue for 3 s.

## Growth of the window
The added pings made the simulator's catch-up test fail with 24 ms. Its trace showed an old fault: the window grew by the ratio of the limit to the round's *lowest* delay, and the first
ping of a burst sees no queue. It swung between 105 and 427 KiB. Growth by the highest delay gives 10 to 13 ms in the three link tests, and 10 ms instead of 56 in the inbound one.

## A shorter queue
The queue that spare bytes may add alternated between 5 and 0.5 ms every 3 s, beside a slow zone. On two sets of three machines, at 37,500 and 75,000 writes/s, the
median fell by 5 to 18%. The slow replica then got about 5 of 45 MB/s, so it needed snapshots. The limit stays at 5 ms, because a group with one replica far behind has no margin for a second fault.

## Not solved
A leader whose own outbound link is the limit sends to both followers until it has handed off.
