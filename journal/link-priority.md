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

## Not solved
Snapshots and moves fetch pages of 1 to 4 MiB, which the window does not cover. One such page takes up to 120 ms of a 280 Mbit/s link.
The window also cannot help when the node's inbound link is the limit.
