# The offset index and compaction

## Problem

A node at full load stores 6.5 billion appends and 6.5 TB a day, for about 750 logs, in 32 MiB WAL segments that all logs
share. That is 194,000 segments and, at one every 3 s, 28,800 checkpoints a day. Memory and restart time must not follow
those counts. The disk has no room to write a payload twice under load, yet trimmed space must come back, and a cold log
must replay at 200 MB/s.

## Options that arithmetic ruled out

None of these was built.

| Option | Why not |
|---|---|
| An index file for each segment or checkpoint, with its summary in memory | 750 logs × 28,800 files × 72 bytes is 1.6 GB a day |
| Live bytes for each log in each segment | 750 × 194,000 counters a day |
| One data file for each log | Trim is a file deletion, which is attractive. But each compaction round needs an fsync for each log, and appends to unaligned file ends |
| A key-value store with one key for each append | The entries of a log arrive sorted and are trimmed as a prefix. A general store pays for a sort, tombstones and goroutines that the simulator cannot schedule |
| A sparse index without commit times | It saves 3 or 4 bytes for each append, but retention would read payloads 250 times a second |

## Design

Each checkpoint writes one table. Adjacent tables are merged in tiers, up to 1/64 of the live data, so the table count
stops growing. Only directories are in memory; fences and blocks are searched on disk.

- **Liveness belongs to tables.** A table lists the segments that it points into. A segment is live while any referenced
  table lists it. Rewriting a table without its dead entries costs about 1% of its data and makes the list exact again.
  Reads and manifests hold references to tables, so the same mechanism protects them.
- **The first table wins.** A compaction copies at most 1 GiB and inserts its output before its sources. A table of 100 GB
  is therefore compacted in pieces, with no progress record and no space for a second copy.
- **One writer.** A flush, a merge, a prune and the index of a compaction are all a cursor feeding the same table writer.
- **Expiry is predicted**, from each log's retention. A table is not compacted while over 1/8 of its live bytes would be
  trimmed within 10 minutes. In the tests, 12 simulated minutes with 10 s retention write 0 bytes of compaction. With one log
  of 20 never trimmed, at most 16 of about 230 segments stay live.

## Measurements

32-core AMD EPYC virtual machine, virtual disk. Other work ran on the machine at the time.

### Size (`BenchmarkHistory`, one run)

| History | `Open` | Most tables | Memory | Index bytes for each append | Merge bytes for each append | `Add` |
|---|---|---|---|---|---|---|
| 20 million × 1.1 KB | 5.1 ms | 35 | 2.0 MB | 9.6 | 6.8 | 101 ns |
| 200 million × 1.1 KB | 16.3 ms | 134 | 7.2 MB | 9.5 | 9.3 | 101 ns |
| 65 million × 100 KB (6.5 TB, tmpfs) | 26.4 ms | 276 | 11.9 MB | 12.6 | 44.9 | 268 ns |

`Open` ran with a warm page cache. Cold, it costs a few reads for each table. At 200 million appends, flushes and merges
together write about 2% of the stored bytes. The last row has only 3 appends for each log in each flush, so fences and
directories dominate its merges. The call to `Flush` holds the event loop for 70 to 120 µs.

### Cold replay (`BenchmarkColdReplay`)

1.5 million appends of 1 KB, spread uniformly over 750 logs, which is the worst case for clustering. One reader with one
outstanding read. The three compacted variants ran alternately, three times. MB/s:

| Variant | 256 KiB reads | 1 MiB reads | 4 MiB reads |
|---|---|---|---|
| Not compacted (one run) | 32 | 43 | 47 |
| 8 MiB window, 8 read jobs | 107, 122, 149 | 223, 223, 247 | 257, 267, 292 |
| 32 MiB window, 1 read job | 268, 172, 245 | 285, 207, 276 | 252, 295, 282 |
| **32 MiB window, 8 read jobs** | 237, 277, 254 | 389, 405, 399 | 494, 462, 493 |

The variants differ only in `maxWindowBytes` and `maxReadJobCount`. The window divided by the log count is the length of
one log's run in a data file: 45 KB here, and 11 KB with the small window. The larger window gains 1.7 to 2 times by itself.
Parallel jobs gain 1.5 to 1.7 times for large reads, and nothing clear for a read that fills only one or two jobs.
Compaction took 6.0 to 7.6 s for 1.6 GB in every variant, so the window costs memory but no time.

## Wrong guesses

- The first definition of a busy disk was "the WAL has flushed in the last 100 ms". Any node with a trickle of writes meets
  it, and would never cluster. The second was a write rate above a quarter of the pacer's budget, which every production node meets.
  It is now delayed flushes; see [long runs](long-running.md).
- Segments that a read or a planning pass held during a checkpoint were released afterwards, but nothing asked for another
  checkpoint, so an idle node would have kept them. Such a release now counts as a change.
- The model test passed 450 runs, but two of five deliberate bugs survived it: dropping a read's pin on unflushed segments,
  and forgetting the segments of a failed flush. Each needs a rare interleaving, and now has its own test.

## Open questions

- Sparse compaction reads through gaps of up to 16 KiB. If a tenth of the appends survive, it reads nearly the whole WAL
  once more. It has not been measured under full load, where the pacer may leave it less than that.
- A node that is always busy never clusters. Its logs replay at the first row's speed.
- Live bytes inside a partly trimmed section are interpolated by offset. Very uneven append sizes can delay a prune.
