# What makes the tail at the peak

## Problem

[peak-rate.md](peak-rate.md) ended with 1,000,000 appends/s at a p99 of 44 to 59 ms on its best host, and with 760,000 to 809,000/s on others, beside idle cores.
`peak-slow-zone.yaml` read 445 MB/s from its disks. None of the three had been traced.

## Method

Go's execution trace of each process for 3 s, `perf record`, and the phase traces, joined by the wall clock in periods of 20 ms.
The runs on 32 cores used `--node-cores 7` and tmpfs, on virtual machines whose steal time varied from 0 to 27%. Each figure is **one run**.
*One node* is `peak.yaml` at 224,000/s on a single node with 3 cores and 2 shards, which keeps 80% of them busy, as at the peak.

## The lost rate was the SDK's

On a slower host the nodes stored 714,000/s with 7 of 21 cores idle. On average 15.6 of the generator's goroutines waited for the mutexes of its four clients, up to 156 ms.
An append held that mutex for about 3.3 µs, so a client carried at most 300,000/s of its 250,000, and less once it had a backlog:

- A sweep read each call that had waited for 50 ms, to learn whether its node was silent. It held the mutex for 25 ms and took 1.1 cores. It now asks the node first.
- The cache misses on a call's memory, which three cores write in turn, were under the mutex. Batches now prefetch it without the mutex.

The generator also has huge pages, and its senders no longer share cache lines with their callbacks. Those four changes were measured together.
With three nodes and the generator on 6 cores at 200,000/s, two alternating pairs: 1.5 generator cores and a p99 of 43 and 297 ms before, 1.3 cores and 33 and 83 ms after.

## The tail is the collector's

In one node, the p90 of a period was 2 to 8 ms when nothing else ran, 8 to 14 during a checkpoint, and **30 to 67 during a collection** and for 40 ms after it. No other period was above 20.
A collection marks about 100,000 objects in 15 to 40 ms. It takes a quarter of the processors, and its write barriers and assists slow the rest. A node that is 80% busy has neither to spare.
With 256 MiB between collections, that happened every 1.5 to 2 s, and so to about 4% of the appends.

A node whose cores are over 60% busy now allocates 128 MiB for each core between two collections, within 1/16 of its memory limit. Any other node keeps its budget and its RSS, as does one with two cores or a limit of 4 GiB.
So does one that allocates over 512 MiB a second: no budget makes its collections rare. Without that condition a light load had an RSS of 1 GiB, probably from the reads of its verification, and with it 396 MiB.
The lock table no longer shrinks and grows in each tick, and the offset index's writer keeps its buffer. Those two were 8% of the allocations.

| One node, with both changes or neither | p50, ms | p99, ms | Seconds with a p99 over 30 ms, of 16 | Peak RSS |
|---|---|---|---|---|
| Before | 5.5 | 63 | 10 | 782 MiB |
| After | 3.1 | 29 | 3 | 1.1 GiB |

## The reads of the slow zone

| Reader | Evidence |
|---|---|
| Merges of the key index | `peak.yaml` reads 87 to 98 MB/s without any fault, in reads of 100 KB. That is about 55 MB/s at 600,000/s |
| Copies of staged chunks | A log of each cold `ReadRecords` by caller. Their limit of 128 MiB is 0.2 s of this WAL, so nearly every import was written again, on each replica. Chunks in the last 10 s of the WAL now stay |
| The slow follower | It stayed within 25 MB of a sampled shard. Its link window holds it back for tens of milliseconds, and the cache has those entries. Their copies now use pooled buffers, which was not measured alone |

## On 32 cores

One host with at most 0.1% steal time, in consecutive single runs. `peak.yaml` ran for 22 s, and every run stored all 1,000,000/s. The first two rows also differ by unrelated changes.

| Build | p50, ms | p99, ms | p99 of a usual second | µs | Peak RSS | Generator cores |
|---|---|---|---|---|---|---|
| 858226d1 | 21.5 | 79 | 50 to 104 | 17.7 | 1.0 GiB | 9.6 |
| All changes but the busy budget | 16.6 | 54 | 37 to 63 | 17.5 | 864 MiB | 9.1 |
| **All changes** | **13.4** | **52** | 22 to 36 | 17.6 | 1.6 GiB | 9.0 |
| With `--send-interval 300us`, which is not the default | 14.1 | 43 | 24 to 37 | 17.6 | 1.5 GiB | 8.3 |
| Also one compute-bound job for all priorities; not committed | 13.2 | 37 | 22 to 25 | 17.8 | 1.5 GiB | 8.3 |

The busy budget halves the p99 of a usual second, and hardly that of the run. Every sixth second still has 49 to 80 ms, which is the interval of the collections.

| `peak-slow-zone.yaml` for 25 s, all stored | Reads, MB/s | Copied chunks, MB | p99, ms | Imports, MB/s; their p99, s |
|---|---|---|---|---|
| Recent chunks are copied | 165 | 2,185 | 38 | 109; 3.4 |
| **They stay** | 62 | 0 | 32 | 107; 1.6 |

Neither run read an entry for a follower from the disk. The earlier 445 MB/s did not recur. That build also had the endless copies among shards that fbae9c5d removed.

## What stands in the way

**The p99 of 20 ms and the 12 µs are both missed.**

- **Collections still reach about 1% of the appends,** which is the p99. A node allocates about 150 MB/s: the offset index's memtable 39 bytes for each append, the copy of the key index's Bloom filter 17, and raft's entries without payloads about 7 MB/s.
  Reusing those, or twice the budget, should leave the p99 of a usual second. Neither was tried.
- **That is 22 to 36 ms, because the nodes use 17.6 of 21 cores.** At 900,000/s, 4.9 goroutines of a node are runnable on average, and an append waits for a processor at each of about twelve handoffs. The p90 is 10 to 14 ms, and 13 to 26 during a checkpoint, which runs for half of the time.
- **The CPU profile is flat.** Of 20 µs, sockets take 2.8, the WAL 2.0, the key index's flushes and merges 1.8, and the runtime's scheduler and monitor 1.0. Apart from system calls, copies and checksums, no function has 0.4. Most of the rest is cache misses between cores.
- With a slow zone, two nodes lead all groups, and each commit needs both. The slowest 1% spend 15 ms in replication and 10 in the follower's flush.

## Not kept

| Option | Result |
|---|---|
| Profile-guided optimization | 17.5 µs at 880,000/s against 17.6, and 7.9 generator cores with and without. Both runs had 6 to 9% steal time |
| `GOMAXPROCS=10` on 7 cores | 18.4 µs against 17.5, and no lower p99 |
| Checkpoints and merges sleep for 50 µs every millisecond while goroutines are runnable | The same CPU time and no lower p99, on 32 cores and in one node |
| Solving two columns of a key filter at a time | 33 to 48 ns for each key, against 38 to 45 |
| Pinning the WAL's cache for a slow follower's next entries | Its test passed without it: the healthy follower's entries in flight already pin them |

## Wrong guesses

- Checkpoints and merges would make the tail. They add about 5 ms.
- The reads would be the slow follower's catch-up.

## A light load

The default five shards against c141ecf on 32 cores, on a host whose other runs had up to 20% steal time: 370 against 402 µs of CPU per append at 12,000/s, and 128 against 122 at 50,000/s, at the same median.
On 6 cores: 298 against 299, and 78 against 77. So five shards cost about what the release does. The CPU time follows the number of rounds, and no simple cause remains in the profile.
