# Key index: sorted runs or Pebble

## Problem

A node takes 75,000 idempotency keys a second, 6.5 billion a day, and the leader looks each one up before the append.
Nearly every lookup is for a key that is absent. The goals were 2 bytes of memory per key, a disk read for under 0.1% of
new keys, a startup under 2 s with 200 million keys, and few disk writes, because the WAL needs most of the disk.

## Options

**Sorted runs** (kept; [format](../docs/formats/key-index.md)). Hash-table memtables, runs sorted by log and hash, a ribbon
filter per run, and tiered merges by age.

**Pebble v2.1.7** (commit `ab4f506`, in `experiments/pebbleindex`; removed in `ab0d8a0`). The key is the log ID and the raw
key, so time-ordered keys are adjacent. A merge operator keeps the later value. No WAL, no compression, 16-bit Bloom
filters on every level, 32 MiB memtables, a 192 MiB cache, and one iterator and one batch per 1,000 writes. It covers put,
lookup, checkpoint and open, but not expiry or export. Only this one configuration was tried.

## Measurements

`go run ./internal/keyindex/keybench -million-keys 20 [-ordered]` runs the index alone, as fast as it goes. Each write is a
lookup of a new key and a put, over 750 logs with Zipf frequencies, with a checkpoint every 225,000 keys. Every lookup is
verified, and so are 10,000 stored keys at the end. CPU is the whole process, including the generator and the merges.

The host was a 32-core AMD EPYC virtual machine with a load average of 5 to 8, so it was not idle: the random and ordered
runs shared it with each other, with builds, and mostly with the 200-million-key run. The order was Pebble, Pebble, runs,
Pebble, runs, runs. That is not a strict alternation, because the first runs measurement was discarded with the filter
change described below. Each cell lists all three runs of 20 million keys.

| | Runs, random | Pebble, random | Runs, UUIDv7 | Pebble, UUIDv7 |
|---|---|---|---|---|
| CPU per write, µs | 2.6, 2.5, 2.3 | 23.0, 21.8, 22.1 | 2.1, 2.1, 2.0 | 17.0, 16.2, 16.6 |
| Bytes stored per key | 33.6 in all | 43.5, 43.4, 43.4 | 33.6 in all | 54.0, 53.5, 53.7 |
| Bytes written per key | 85 in all | 449, 444, 448 | 85 in all | 419, 415, 422 |
| Memory per key, bytes | 2.66 in all | 9.3, 8.3, 8.6 | 2.66 in all | 5.5, 5.8, 5.5 |
| New key, p99, µs | 6.9, 6.6, 6.2 | 36, 40, 36 | 4.9, 5.1, 4.3 | 22, 21, 20 |
| Stored key, p99, µs | 470, 450, 510 | 200, 106, 136 | 479, 553, 442 | 159, 108, 144 |
| New keys that pass a filter, % | 0.034, 0.033, 0.033 | about 1.4 | 0.014, 0.013, 0.014 | about 1.6 |

Pebble wins on stored keys, but it read them from the page cache, which its memory figure (block cache and memtables) leaves
out, while runs use direct I/O. Its memory figure follows the cache size and is not a minimum. Its filter row is filter
matches divided by lookups.

Runs with 200 million random keys, measured once:

| Measure | Result | Goal |
|---|---|---|
| CPU per write | 3.7 µs | |
| Bytes per key, stored and written | 34.7 and 112 | |
| Memory per key | 2.06 bytes | 2: **missed** |
| New keys that read the disk | 0.032%, with 21 runs at the end | under 0.1% |
| New key, p50 and p99 | 1.9 and 7.1 µs | |
| Stored key, p50 and p99 | 115 and 533 µs | |
| Open | 0.58 s | under 2 s |

The memory figure is the index's own count after a checkpoint. It includes one idle memtable of 14.7 MB, which is 0.07 bytes
per key here and 0.73 at 20 million keys. It leaves out a second memtable during a flush, the output filter of a running
merge, and the garbage collector's headroom.

Runs won: an eighth to a ninth of the CPU and a fifth of the disk writes. At 75,000 writes a second, Pebble would take about
1.7 cores and 34 MB/s on each node with only 20 million keys.

## What failed, and wrong guesses

**5% spare filter slots.** An estimate of the mean false-positive rate said that 5% was enough, and the unit test agreed.
Then one benchmark read the disk for 0.13% of time-ordered keys, against 0.036% of random ones. The mean hid a heavy tail:
a region with as many equations as rows solves to zero and matches every key. With 400 filters of 225,000 keys and 14
columns, where the ideal rate is 0.0061%:

| Spare slots | Mean rate | Worst filter | Filters above 0.03% |
|---|---|---|---|
| 5% | 0.0091% | 0.414% | 3 |
| 6% | 0.0061% | 0.034% | 1 |
| **7%** | 0.0061% | 0.013% | 0 |
| 8% | 0.0060% | 0.015% | 0 |

The change cost 0.04 bytes per key. The high rate did not recur in seven later benchmark runs.

**Time-ordered keys were expected to make Pebble's compactions nearly free.** They saved 6% of its writes. The likely cause
is that every flush holds hundreds of logs and so overlaps the whole key space.

**Overlapping cache misses gained less than the profile suggested.** Three changes were measured only together: 8 interleaved
filter columns instead of 4, loading memtable buckets together with the filter rows, and sorting copies of the entries
instead of references in a flush. With 6 million keys, alternating, CPU per write went from 2.14, 2.11 and 2.65 µs to 1.90,
2.18 and 2.01, and the lookup median from 1.02, 1.07 and 1.19 µs to 0.94, 0.96 and 1.07. The CPU gain is within the noise.

**Key prefixes** stay. With UUIDv7 keys the lookup median is 0.9 to 1.0 µs instead of 1.6 to 1.8, and disk reads fall from
0.033% to 0.014%, for 16 bytes of memory per log and run.

## Not tried

- Huge pages for the filters. Most of a lookup's time is in the loads of filter rows and memtable buckets.
- Another merge fanout than 8. A larger one writes less, and every lookup probes more runs.
- More than 200 million keys. By extrapolation, 6.5 billion need 13 GB of filters, about 19 s to open, and about 150 bytes
  written per key. Loading filters after startup would remove the wait, at the cost of disk reads until they are in memory.

## Checks of the model test

`TestIndexMatchesModelThroughCrashes` failed for each of these deliberate faults: no fsync of a run, no fsync of its directory,
no references from a pending manifest, a merge that ignores a concurrent drop, and a wrong tie-break in the flush, the
merge or the lookup.
