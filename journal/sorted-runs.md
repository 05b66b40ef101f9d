# Sorted runs, with a shared scan

## Problem

At cd4b575 a record stayed in the WAL for minutes, among those of 750 other tenants. A reader that had left the cache paid one disk read for each record, and so did a refill.
The WAL also wrote fresh blocks for its first 6 minutes.

## Options

| Layout | Writes | A lagging reader |
|---|---|---|
| Sort (14e5e3f): write recent records again, by log, from the WAL's cache | Twice. The WAL becomes a small ring | One read for each log and run |
| Scan (04a68bd): leave them, and let the readers at one position share a sequential read | Once, until the late compaction | Cheap only if many logs are read at the same position |

`tail-catch-up-iops` (75,000/s; modelled disks of 3,000 IOPS and 500 MB/s), once each on a build just after a48d512. The single layouts were that build with the other one switched off.
**The host was overloaded, with 3 to 15% steal time, and all three runs failed the p99 limit**, also before the tail resumed.

| Layout | Catch-up | Tail, records/s | Reads for 1,000 records | Bytes written on 3 replicas; read | Peak RSS | Payments' p99; worst window, ms |
|---|---|---|---|---|---|---|
| Sort | Not in 17 s | 37,900 | 21.7 | 4.55; 0.97 | 1.1 GiB | 35.1; 44.8 |
| Scan | Not in 17 s | 70,900 | 15.9 | 3.41; 1.56 | 513 MiB | 41.5; 54.5 |
| Both | 7.0 s | 132,300 | 8.9 | 6.93; 1.34 | 1.1 GiB | 67.1; 553 (the first; the others 16 to 34) |

An earlier run of both caught up in 8.2 s with 8.8 reads and a p99 of 25.6 ms. On 8 cores nothing caught up; both took 16 and 18 reads, and the sort alone 34, 132 and 137.

## Decision

Both. The sort yields to a busy disk, so alone it leaves records unsorted exactly when readers lag. The scan covers those, and records that expire too soon to be worth sorting.
The scan alone does nothing for a single tenant's reader, and keeps the WAL on fresh blocks. The price is twice the writes and twice the memory.

## 13 minutes at 60,000/s with a tail

One node and the generator on an 8-core virtual machine with a real disk. **Retention was 3 minutes**, because only 24 GB were free, so cd4b575 never reached its compaction.

| Build | p99; worst window, ms | Seconds over 20 ms | Tail, records/s | Bytes written; read | Peak RSS |
|---|---|---|---|---|---|
| cd4b575 | 23.0; 118 | 275 | 4,076 | 1.23 written | 539 MiB |
| First sorted build | 12.9; 38.4 | 29 | Fell to 10,000 after 600 s | | |
| 0f03cf0 | 9.5; 15.4 | 0 | Kept up | 2.30; 0.08 | 910 MiB |
| 0f03cf0, 1 GiB limit, noisy machine | Refused 6% | | 54,065 | 2.30; 0.37 | **1.8 GiB** |
| a48d512, noisy machine | 21.2; 82.9 | 248 | Kept up | 2.09; 0.33 | 1.3 GiB |
| a48d512, 1 GiB limit | 8.8; 196 (the next was 26) | 4 | Kept up | 2.35; 0.41 | 537 MiB |

The noisy machine had up to 12% steal time, and an fsync p99 of about 8 ms against 2.6.

- The first build read a tail's logs one at a time, and evicted a run during its sort. Both were changed; which of them caused the fall was not established.
- The run that exceeded 1 GiB collapsed at 690 s, as disk reads passed 4,000/s. Those reads are probably lookups of random keys that had outgrown their 64 MiB. The key index changed before the
  repeat, which reached 6,000 reads/s without harm, but on the other machine. Queued reads probably held the memory (below); that was not reproduced.
- The window of 196 ms is unexplained.

## Other runs

| Workload | Result |
|---|---|
| `cold-read` | 16.0 reads for 1,000 records, and 1.5 bytes for each byte. With a 1 GiB limit, 36.1 and 1.6 |
| `refill`, overloaded host | 33.4 s. Failed with a worst window of 43 ms; the windows before the wipe had 15 to 33 |
| `three-nodes-retained`, overloaded host | Failed: 69,000 to 323,000/s in four runs. Beside the run of 259,000/s, `three-nodes` stored 183,000 |
| `fresh-disk` at half its load, overloaded host | Failed with a p99 of 45.3 ms. It was not compared with cd4b575 |
| `single-log-import`, 8 cores | p99 12.7 ms with one window of 114, 197 MB/s, 6.06 bytes written. cd4b575: 7.6 ms, 204 MB/s, 3.11 |

## The cache grew when nothing needed it

With 10 s of retention, `hollowmere-modelled` still took 1.4 GiB on a node, of which up to 1,000 MiB were WAL buffers against a limit of 384. A log's retention arrived up to a second
after its first append, so each new import started a sort. Slow sorts and queued reads then held evicted buffers that no limit counted.

A log now starts with its retention, a read takes its view only when its job starts, and held buffers count. In 30 s at 40% of the load, the peak RSS became 433 MiB.

## Small decisions

| Question | Measurement | Decision |
|---|---|---|
| A flat memtable, indexed in the sort | `Add` takes 57 ns, about 20 of them the benchmark's own, against 126 | Kept, without prefetching |
| A tail reads up to 8 logs at once | Its lag's p99 fell from 350 to 900 ms, to 52 and 90 | Kept |
| Reads of one record skip the pacer's queue and the scan | Their p99 fell from 21 ms to 7 and 10; beside a flood from 68 to 62 and 31 | Kept |
| `go:linkname` in `vfs` | Payments' p99 beside scattered readers on 3 cores: 9.2, 9.2 and 10.2 ms with it; 19.3, 18.4 and 20.4 without | Kept |

## Keeping the readers of a scan together

Once the sort had given way, a tail at 3,000 IOPS still paid 1,000 to 1,800 scattered reads a second beside the scan, and a compaction for those readers took 350 operations more.

- Reads that the scan serves now cancel the request for that compaction.
- Loading four windows ahead made it worse: each tenant of a round ran further than the last, and the first ones' windows were evicted. The scan now loads one window ahead, and a read
  enters a window only if another has started in it.

In a deterministic model of 40 uneven logs, the second rule takes 711 disk reads against 1,215. Real processes were traced only on overloaded machines, where the tail did not catch up within 17 s if most of its backlog was unsorted. On a quiet one the sort keeps up, and it is not needed.

## The unexplained windows were key filters

`steady-state` ran for its 13 minutes at `--memory-limit 1GiB`, with the node and the generator on one 8-core machine. Its 24 GB of disk do not hold the whole workload.

| Build | Variant | p99; worst window, ms | Disk reads a second | Peak RSS, MiB |
|---|---|---|---|---|
| d7f441f | 270 s of retention | 13.1; **27.0** and 11.7; **463** | 1,571 and 1,467 | 562 and 559 |
| 88a7598 | The same | 11.3; 17.2 and 11.6; 18.3 | 209 and 205 | 607 and 684 |
| The same | All retained, records of 300 bytes | 9.7; 18.4 | 126 | 642 |

The window of 463 ms had fast flushes, and followed a large merge of key runs. With short memory that merge's output had almost no filters until the next plan, up to a second later.
In a test, 86% of lookups then read the disk, and 4% if the plan follows at once, as it now does. The key index also has 96 MiB instead of 64, which removes most of the other reads.

## Open

- An import of one log is already in order, and is still written twice.
- The scan can shorten the pages of sparse readers.
- A start checks the sizes of only the newest 256 data files.
