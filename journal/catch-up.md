# Refilling a replica after a slow disk

## Problem

In `slow-disk.yaml` a zone's disks stall for 30 s and then have 10 MB/s for 60 s. Its refill took about 45 of the 60 s before the next zone turns slow.
When it took longer, groups had two impaired replicas and payments were refused. The refill also had the run's worst windows.

Leaders kept up to 2 GiB of WAL, or 46 s, and replayed all of it, although the tenants retain 10 s. Most of what they read, sent and made the follower write was already trimmed.
A group's entries are pieces of about 4 KB among those of 15 other groups, and the shared device saturates at about 37,000 such reads a second beside its writes.

## Options

Two shortened workloads, one run for each row. The long one has a stall of 30 s and 40 s at 10 MB/s; the short one has 18 s and 20 s. e845133 and e88d3d5 have the settings.
The refill runs from the end of the fault until the reads end.

| Workload | Change | Refill, s | Most reads a second | Device's write time, ms | Payments' p50 in it | Worst window | RSS, MiB |
|---|---|---|---|---|---|---|---|
| Long | None (513680c) | 35 | | | 8 to 9 | 210, with 12 refusals, as the next zone turned slow at 38 s | 549 |
| Long | **A snapshot replaces a growing replay of more than the group retains** | 16 | | | 10 | 23.4 | 509 |
| Short | The same | 23 | 38,000 | 2.8 | 10 to 17 | 31.4 | 526 |
| Short | + a pacer target of 1.5 ms, and no further slots for repeated snapshots | 23 | 36,000 | 1.8 | 10 to 14 | 30.1 | 528 |
| Short | **Instead: one snapshot at a time for each peer, and 2 read jobs while flushes are delayed** | 16 | 31,000 | 0.9 | 9 to 10 | 29.6 | 480 |
| Short | + 1 read job, and WAL writes of 256 KiB | 18 | 28,000 | 0.9 | 8 to 9 | 25.5 | 482 |
| Short | + **no WAL kept for a follower that waits for an offer** | 19 | 28,000 | 1.1 | 9 to 10 | 32.0 | 449 |
| Short | + a pacer target of 1 ms | 19 | | | 8 to 9 | 26.9 | 482 |

The bold changes were kept. They halve the refill, which removes the refusals, and the last one lowered the files' peak from 27 to 22 GB. **None brings the worst window under 20 ms.**
The two changes of the fifth row were not measured alone.

A trace of the seventh row showed two kinds of delay. About four times a second the whole device was slow. Between those, one source's event loop had a batch of 10 to 22 ms.
In the next run, each event over 7 ms had no page fault and no collection, but 3 to 15 preemptions by the kernel. Even 16,000 to 19,000 reads a second, with no further writes, came with a p99 of 25 to 31 ms in one run.

With [contiguous WAL buffers](wal.md#contiguous-buffers), the short workload's worst window was 18.6 ms, and 18.4 with 1 read job, which made the refill 3 s longer and was not kept.
A full run just before 71f0a7f had two windows of 20.9 and 21.5 ms in the refill. Its five other windows over 20 ms all came with a steal time of over 20%.

## Why the rule has a second condition

A snapshot takes two checkpoints. With a retention of a few megabytes, the lag after it again exceeds what the group retains, so a rule on size alone would send snapshots forever.
A replay is therefore abandoned only if it has also lost ground in the last second. This was reasoned, not observed.

## Wrong guesses

- **A lower pacer target slows the reads.** It hardly did. The likely reason is that the target is at least the flush baseline, which rises under a lasting load.
- **All snapshots should wait their turn.** The rebuild of a wiped node at 75,000 writes/s went from 13 to 30 s, because two copies from a source overlap their waits.
  Deferring only for a disk that was slow within 30 s gave 21 s: a slow flush at the cluster's start had armed it. Only the snapshots that replace a replay wait now, and that rebuild takes 14 s.

## Not built

| Option | Why |
|---|---|
| One pass over the WAL for all lagging groups | It needs about 25 times fewer reads, and is the most promising next step. The copies of eight groups would have to advance together, and so would the replays after them |
| Reads that span gaps of 128 KiB | Each group would read the whole WAL: 16 times the bytes, which a disk with a bandwidth limit cannot spare |
| 10,000 reads a second | The refill would take an estimated 60 s, with one replica fewer for that long |

## With sorted runs

A snapshot now reads in log order, so it replaces a replay of over 4,096 small disk reads. Two faults of that rule showed in `refill` and after partitions:

| Fault | Change | Result |
|---|---|---|
| It counted every unsent entry once the first had left the cache, so a partition of 4.5 s ended in snapshots of all groups | It counts only the entries that have left the cache | At 50,000/s on 3 nodes: no snapshot after a partition of 4.5 s, and one of 16 groups after a restart of that length |
| For 30 s after a snapshot, any replay was exempt. Those took up to 2,700 reads a second, and the receiver wrote them twice | A snapshot is repeated while each halves the lag | Most groups of a refill take two. The second copies only what is new |

Four copies with one fetch each left the receiver's disk idle during their keys and checkpoints: it wrote 120 to 260 MB/s. With eight, and pages of 1 MiB, it reaches its 400.
