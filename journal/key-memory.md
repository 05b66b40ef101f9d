# A bound on key memory

## Problem
cd4b575 held a filter and a block index for every key: 2.06 bytes each, or 13 GB a day at 75,000 keys/s. A merge held its output's filter too, and a restart read them all.
Beyond the budget a run went from 8 columns to none. The 8-byte prefix of a UUIDv7 string changes only every 65 s, so ordered keys probed most runs and kept all filters.

## Design
- A filter for each 32,000 slots, in checksummed blocks after its entries. It is built, loaded and narrowed alone, to any number of columns.
- No block index. Interpolation within a partition takes 1.08 reads of 12 KiB. I had guessed 1.04.
- A job divides the budget so that one more byte saves equally many reads everywhere. A log's weight is its lookups, plus 1/16 of its puts, because a follower may lead next.
- A 16-byte prefix. A section that the log's latest keys do not overlap, and that is over a minute old, gets no filter.

Not built: loading filters only on a miss, which leaves every new leader cold; and merges that split by log, which would bound the reads of a lookup by one tenant's keys instead of the node's.

## The index alone
keybench on tmpfs, on a shared 32-core host with a load average of 25 to 50. The 10-million rows alternated.

| Keys | cd4b575 | Now |
|---|---|---|
| 10 million UUIDv7: CPU for each write, µs | 1.62, 1.72, 1.69 | 1.23, 1.28, 1.24 |
| The same: lookup median, µs | 0.81, 0.78, 0.73 | 0.42, 0.42, 0.41 |
| 10 million random: CPU for each write, µs | 1.77, 1.83, 1.74 | **2.09, 2.14, 2.09** |
| The same: lookup median, µs | 1.02, 1.07, 1.00 | **1.35, 1.39, 1.37** |
| 400 million UUIDv7 | | 42 MiB with the memtables (0.11 bytes for each key), no disk read, open in 8 ms |
| 1 billion random, 704 MiB, a third of the logs led, before the merge changes below | | 553 MiB, 26% of lookups read the disk, open in 24 ms |

Random keys became slower. The likely cause is the table of partitions and the wider prefixes in each probe; I did not profile it.

| Change, alone | Result |
|---|---|
| A flush groups by log, and sorts each group in cache | 274, 275, 280 to 216, 212, 224 ns for each key. Kept |
| A merge picks its next input without a branch | 200, 203, 216 to 209, 219, 234 ns. Removed |
| Large runs merge at a factor of 2 while memory is short (112 million keys, 118 MiB) | 18.0% to 6.9% of lookups read the disk; 93 to 125 bytes written for each key. Kept |

## A node with a billion keys
Three nodes on one real disk, `--memory-limit 2GiB`, 750 tenants, 75,000 random keys/s. A private patch gave node 1 keybench's billion keys, in about 45 unmerged runs,
as the history of those tenants. It led a third of the groups from its first second. Other work ran on the host, and the rows are single runs, so they do not separate each change from the noise.

| Step | p99 after 20 to 30 s, ms | Without the history | Load average |
|---|---|---|---|
| First version, 704 MiB | 30.1 | 31.1 | 27 |
| A merge without disk space no longer holds every newer run | 1.7% refused | 25.6 | 48 |
| 896 MiB, 64 concurrent lookups, long merges leave out the newest runs | 2,851 (14.8 at 30,000/s) | 11.2 | 67 |
| Filters load unpaced while lookups queue | 17.9, after 29 s of refusals | 5.1 | 44 |
| 8 concurrent filter reads | 9.1, after 7 s of up to 820 | | 30 |

I expected the steady rate of reads to be the problem. It was the start: lookups without filters saturated the disk, the pacer then slowed the loading of filters, and expired
appends kept their place in the lookup queue. The last of those was fixed after these runs.

After SIGKILL under load, the node started in 0.89, 0.80 and 0.74 s. When it was given leaderships at once, the worst of the next 15 seconds had a p99 of 502 ms; when only after loading
its filters, 44 ms. That last run also had later seconds of up to 104 ms, at a load average of 39.

## A repeatable run
`workloads/billion-keys.yaml` has the node write 8 runs of sorted random hashes, in 55 s. Through the API they would take 3.7 hours, and three times the disk.
A node that is loading its filters now lets the other voters campaign first, so it leads cold only if they are cold too.

For that case I limited a cold node to 4 concurrent lookups, to leave the disk to the filters. With one node, 450 million keys and 25,000/s, the first second after a restart had
a p99 of 647 ms with the limit and 362 without, and the next 7.4 and 2.8. It was not kept.

On a quiet 32-core machine the workload had a p99 of 7.6 ms. At a load average of 35 most seconds had 20 to 60, and the restarted node needed snapshots until the run ended.
