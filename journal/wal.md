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
