# WAL: segments, flushes and recovery

## Problem
At 300,000 writes/s, twelve nodes put 1.0 GB/s of WAL on one disk of about 1.4 GB/s, and every commit waits for a flush.
There is no room to write a byte twice. A node whose fsync takes 150 ms must still keep up, so nothing on its commit path,
segment preparation included, may be limited to one segment per sync.

## Measured options
`TMPDIR=DIRECTORY go test ./internal/wal -run '^$' -bench Commit -benchtime 1x`: the time from a 1,100-byte record's scheduled
arrival until it is durable, for 2.5 s after a warm-up. 32-core AMD EPYC virtual machine, all logs on one ext4 virtual disk of
about 1.4 GB/s, with compilers and tests running on the host. One run of each.

| Load and segments | p50 (ms) | p99 (ms) |
|---|---|---|
| 12 x 55 MB/s, `fallocate`, direct (**chosen** without a spare) | 3.0 | 11.3 |
| 12 x 55 MB/s, `fallocate`, buffered | 2.4 | 8.7 |
| 12 x 55 MB/s, zero-filled in 256 KiB direct writes, direct | 220 | 934 |
| 12 x 55 MB/s, recycled, direct (**chosen**) | 1.6 | 3.5 |
| 12 x 55 MB/s, recycled, buffered | 1.6 | 5.5 |
| 12 x 83 MB/s, `fallocate`, direct | 5.6 | 29 |
| 12 x 83 MB/s, recycled, direct | 2.3 | 10.2 |
| 1 x 200 MB/s, 150 ms per sync, `fallocate`, direct | 230 | 305 |

The rejected variants are `variantFS` in `internal/wal/benchmark_test.go`.

- **Recycling is the largest gain.** It needs trimmed data, so a node whose data only grows runs at the `fallocate` figures,
  and so does every node until its first segments are reclaimed.
- **Zero-filling fails under load.** It turns each commit into an overwrite but doubles the bytes: 660 MB/s becomes 1,320 MB/s,
  and the disk saturates. Filling only while idle was not built: the whole pool of 32 spares would last 13 s at 83 MB/s.
- **Direct I/O is not a clear latency gain.** It was expected to win everywhere, but buffered I/O had the lower p99 on new blocks
  (8.7 against 11.3 ms) and the higher one on recycled blocks (5.5 against 3.5 ms). Single runs on a busy host cannot settle
  differences of that size. Direct I/O stays because recycled segments are the steady state, and because buffered writes would
  copy each byte again and fill the page cache with data that is rarely read. CPU time was not compared.
- **A 150 ms disk takes 200 MB/s** with a latency of one to two syncs, which is the limit with one sync at a time.

## Decided by reasoning, not measured
- **32 MiB segments.** An idle node holds three and a reserve of two: 7.5 GiB for 48 nodes. 64 MiB would double that.
- **Preparation in two stages.** Allocate, sync, rename and sync the directory is 300 ms for each segment on the slow disk, or
  112 MB/s. So files are allocated in up to four concurrent jobs, and one directory sync covers a batch of renames.
- **A segment is written only once its successor exists.** The first plan was to treat any gap in the numbers as damage, but a
  crash in a batch of renames leaves gaps. The successor rule has no such false alarm, also detects the loss of all the last
  segments, and guarantees a segment for the next boot on a full disk.
- **A salt for each boot**, instead of renaming or erasing the segments after a torn tail. Recovery writes nothing to the WAL, so
  a crash during recovery needs no handling.
- **Two checksum levels in one pass.** Each record has a CRC, so catch-up can verify a single record. The frame's CRC covers only
  the record headers. Both are computed in the flush job. Overhead: 8 bytes for each record, and 48 bytes and the padding for each frame.
- **The slow threshold scales with the size of a flush.** Otherwise a 4 MiB backlog on a healthy 100 MB/s disk, 42 ms, would count as a fault.
- **The copy check includes the creation time**, because a directory that is deleted and restored can get its old inode numbers back.

## Tests
The crash tests passed once with 5,060 seeds of 8 crashes (WAL) and 600 seeds of 6 crashes (data directory); the committed
counts are smaller. Six safeguards were removed, one at a time, to see whether the tests notice: the sync of the recovered tail, the
salt, the link to the previous frame, the directory sync of prepared segments, the wait for a write-ahead job, and the
checkpoint's wait for the WAL. The last was not noticed, and now has its own test.

## The shared disk at 300,000 writes/s

`hollowmere.yaml` writes 1.11 to 1.17 GB/s. With `fio` (12 jobs, 256 KiB writes, each synced, 14 GB of files), the device did 1.1 to 1.2 GB/s on fresh blocks, 1.5 to 1.8 on written ones, and
1.05 to 1.3 on written ones while fairlog ran on tmpfs beside it. So the workload uses about all of what the device has left once the processors are busy.

A block trace showed what the tail is. Every 1.07 s, in some periods and not in others, the device completes half as many bytes for about 20 ms, and requests take up to 10 ms. A flush is three or four
requests in series on this filesystem, which has no journal: the data, the inode, and one or two cache flushes. So every node has a flush of 20 to 40 ms at the same moment, which delays 1 to 3% of the writes.
The period matches no timer of fairlog, and the offered bytes do not rise before it. The cause is presumably the host's own writeback; that could not be observed from inside.

| Tried, one run each | p99 | Note |
|---|---|---|
| 3 ms between proposals | 24.1 | No refusal; the worst windows had key index merges, at 105 MB/s read and written |
| + merges at 1.25 keys per new key, and no file ever deleted | 22.5 | Merges at 41 MB/s; the periodic stall remained. The slower merges were kept |
| At most 1 flush at a time; 2, with 2 ms between proposals | 23.3; 18.8 | |
| At most 2; 4, alternating an hour later | 40.2; 67.6, 42.8 | The device was slower then. 4 was kept, for disks with a long fsync |

Wrong guesses: that the stall was the merges, the discards of deleted files, or the generator's garbage collector.

Two causes were fairlog's own, and showed in `slow-disk.yaml`. Neither change was measured alone.

- **Removing a file** discards its blocks, at about 0.5 ms per MiB in which the device does nothing else. Files are now unlinked and then truncated by 2 MiB at a time.
- **A disk that recovers** wrote its backlog in four overlapping flushes of 4 MiB. Four such nodes gave the others flushes of 50 to 85 ms for 300 ms. Large flushes now overlap only after their time at 128 MiB/s.

## The size of the files

`hollowmere.yaml` retains 10 s, or 11 GB, but its files reach 21 GB. A segment is reused 17 to 19 s after its write: a trim comes each second, a whole 3 s index table must be dead, the next checkpoint
must record that, and seven segments are prepared ahead. In a run with slow imports they reached 30 GB, presumably because an upload's first chunk lives until 10 s after its last.
That matters, because the device is slower on new blocks and with more of them. `fio` on the otherwise idle machine, 12 jobs, each write synced, limited to 1.15 to 1.2 GB/s; one run each:

| Files | Writes | First pass | Later passes | Sync p99 |
|---|---|---|---|---|
| 13 GB | 192 KiB | 0.74 to 0.77 GB/s | 1.19 to 1.35 GB/s for 90 s | 3.7 ms |
| 31 GB | 384 KiB | 0.91 to 1.15 GB/s, then 0.37 to 0.42 for 8 s | 0.82 to 1.0 GB/s for 28 s, then 0.88 to 1.5 | 10.7 ms |

So this device alone falls to a third of the workload's 1.1 GB/s for seconds, with no fairlog running. A fairlog run just before had the same pattern: 0.5 to 0.6 GB/s for 12 s, with flushes of 400 to 570 ms on all nodes.
The first-pass rate is also what both commits reached on the second machine ([baseline.md](baseline.md)).

| Tried | Result |
|---|---|
| A checkpoint after 4 segments instead of 12 (136ec12), to reuse segments sooner | The same peak of 54 segments on a node, and a p99 of 27.3 ms in a 44 s run. Not kept |
| A removal step charged 512 KiB instead of 128 | `slow-disk.yaml`'s refill discarded at most 207 MB/s, against 618 before. Its worst window was still 24.1 ms. Kept |

[catch-up.md](catch-up.md) has the rest of that refill.

**Wrong guess: that the size of the files explains the miss.** On another machine of the same kind, the program that only replicates and fsyncs was given larger rings, at 300,000/s with imports and a slow zone:

| Files | p50 | p99 | p99.9 |
|---|---|---|---|
| 1.6 GB | 3.4 | 10.0 | 24.4 |
| 13 GB, three runs | 2.8, 2.4, 3.3 | 6.3, 5.7, 10.6 | 17.4, 14.9, 20.9 |
| 26 GB | 2.3 | 5.7 | 13.5 |
| fairlog between those runs, 60 s each, 26 GB | 7.1, 8.1 | 19.7, 28.0 | 34.0, 48.1 |
| + the newest spare segment first | 7.0 | 20.9 | 43.5 |
| + a checkpoint after 3 segments and fewer prepared ones, 21 GB (e845133) | 7.1 | 24.2 | 38.4 |

That program has the periodic stall too, in about one second of seven, with a p99 of 10 to 20 ms. fairlog has it in about half of its seconds, at 20 to 40 ms, and its other seconds are at 12 ms instead of 5.
Three further runs were overloaded: the machine's first, with a p99 of 178 ms and 29,908 refusals; one with a rotating flush count, with 2.4 million; and one under a profiler, with 0.5 million.
On tmpfs, fairlog had a p50 of 5.3 and a p99 of 9.6. So the miss is not the hardware's alone: fairlog's own 5 ms ([batching.md](batching.md#fourth-pass-the-scheduler)) leave no room for the stalls.
Why it meets more of them is not established. It keeps 20 processors busy, against 10, and the virtual disk is served by the same host.

## Contiguous buffers

Huge pages had been rejected three times, but only for the Go heap and only on tmpfs. A direct write from 4 KiB pages is one device segment for each page, 280,000 a second at this load,
and the virtual device's cost is mostly per segment. Twelve writers of 128 KiB, each write synced, alternating runs of 2.5 s on written blocks:

| Buffers | MB/s |
|---|---|
| 4 KiB pages, deliberately scattered, which is the worst case | 1,054, 1,049, 1,177 |
| Transparent huge pages | 1,328, 1,579, 1,556 |

`hollowmere.yaml`, one run each, at under 3% steal time. ff9acae has the setting.

| WAL buffers | p99 | Worst tenant | Device's mean write time, ms | Refused |
|---|---|---|---|---|
| On the Go heap | 59.1 | refused | 0.4 to 0.6, and 4 in an overload from 75 s | 11,448 |
| **Huge pages** | 15.0 | 22.0 | 0.2 to 0.4 | 0 |
| The same, shortened to 30 s | 15.2 | 23.4 | | 0 |
| The same for 46 s, with all processes kept off the processor that takes the disk's interrupts | 11.6 | 19.2 | 0.2 to 0.4 | 0 |

The pinning was not kept: the stalls remained, and the kernel's completion threads did not wait for a processor during them.

| Where the pages come from | Verdict, by reasoning |
|---|---|
| Aligned slabs on the Go heap | One surviving buffer keeps a whole slab, and the cache shrinks from 160 MiB to 16 |
| `MADV_COLLAPSE` around heap buffers | It would block the event loop's accesses to the neighboring objects |
| **One mapping for two buffers, unmapped by a cleanup** | Only the allocating job waits for the fault. The peak RSS of `slow-disk.yaml` rose from about 460 to 535 MiB |

The periodic stall remains. Sampled every 3 ms, it is about 20 ms in which the device completes a batch of requests only every 7 ms, so a flush's three serial requests take all of it.
Wrong guesses: a kernel thread of the guest, page cache eviction, and the size of the writes. The twelve writers, limited to 1 GB/s, had no stall in 33 s with writes of 32, 96 or 384 KiB.
That suggests that the host's I/O thread loses its processor when this machine keeps many of them busy, which cannot be observed from inside.

## Faults of huge pages

"Only the allocating job waits for the fault" was wrong. A first touch takes 8 to 20 ms if the hypervisor has reclaimed the memory, and a goroutine in a page fault cannot be stopped, so a garbage collection makes the whole process wait for it.
A program that allocates pages and collects garbage every 20 ms, in alternating runs of 2.5 s:

| Fault by | Sum of another goroutine's stalls over 1 ms |
|---|---|
| A store | 576, 581, 595 ms |
| **`MADV_POPULATE_WRITE`** | 106, 98, 88 ms |

The pool also released its reserve every 2 s and allocated it again, so a busy node never stopped faulting. It now keeps the reserve while it is written. Neither change was measured alone on a cluster.

## Restarts on a full disk

Allocating buffers in a job changed the random schedule of `TestFullDiskAllowsReadsRestartAndTrim`, and it failed. With 200 seeds, over half failed: the test had passed by luck.
A crash restored removed segments, only a finished checkpoint reclaimed them, and the checkpoint lacked their space. A node that starts with low space now reclaims at once.
About a tenth of the seeds still fail, as far as examined because three boots and their checkpoints use up a reserve that is 64 KiB at the test's sizes. [A full disk](full-disk.md) removed that limit.
