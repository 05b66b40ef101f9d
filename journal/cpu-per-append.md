# The CPU time of a batched append

## Problem

Three nodes spent 19.5 µs on each 1 KB append at saturation. The roofline is 3.7 µs without TLS and the sort, and the target is 12. Shards use more cores, and do not lower that figure.

[peak-rate.md](peak-rate.md) continues this on 32 cores.

## Method

`peak.yaml` with `--admission none`, `--node-cores 2`, one shard, and a closed loop of 2 appends for each tenant, for 7 to 9 s on tmpfs. The nodes and the generator had 8 cores of an AMD EPYC virtual machine to themselves.
Its other cores were overloaded, and they share the caches and the memory. Unchanged functions differ by up to 20% between two runs, which is more than any change below but the first.
So a change's own gain is that of the functions that it touches: their part of the profile, times the run's CPU per append. The machine has no performance counters.

## Where the time goes

In µs for each append, summed over the nodes. One run each. The second is the better of two runs of b0c0cd1f, whose other had 17.0. The last column is approximate.

| Work | Before | After | Roofline | What remains |
|---|---|---|---|---|
| Event loops | 7.4 | 4.8 | 1.0 | Three applications 1.2, admission and proposal 1.1, submission 0.7, answers 0.5, rounds and ticks 1.3 |
| Reading the clients' streams | 3.0 | 2.5 | 0.5 | Key filters 0.7, tenant lookup 0.4, decoding and digest 0.9, socket 0.3 |
| Writing their results | 1.1 | 0.9 | | Accounts that several cores write |
| Writing to peers | 1.6 | 1.6 | 0.5 for both | Sockets 0.9, encoding 0.5, checksums 0.2 |
| Reading from peers | 1.4 | 1.3 | | Decoding and key hashes 0.6, sockets 0.4, checksums 0.3 |
| WAL writes | 2.0 | 1.8 | 1.7 | `pwrite` 0.9, copy 0.6, checksums 0.3 |
| New WAL segments | 0.8 | 0.8 | | The WAL still grows in so short a run. From 16 s on it is 0.3 with records of 3 KB |
| Key index flushes and merges | 0.7 | 0.7 | | Filter construction |
| Offset index flushes | 0.9 | 0.5 | | |
| Collector, scheduler, other | 0.6 | 0.5 | | |
| **Sum** | **19.5** | **15.4** | **3.7** | |

A short run understates the key index. From 16 to 28 s at 351,000/s, the filter checks took 1.8 µs and the flushes and merges 1.4, because a key is checked against every run.
With TLS and retained records, 23a2f343 took 25.3 µs: the sort 5.7, of which 3.0 is `pwrite` to new pages of tmpfs, and TLS about 2.5.

## Changes

| Commit | Change | Measured | Without | With |
|---|---|---|---|---|
| ac6902d2 | A follower's hint of a log's tenant had 32 bits, and tenant IDs had become random 64-bit values. So every hint was wrong: the loop decoded and hashed each key again, and had prefetched the wrong bucket | `State.Apply` | 2.46 | 1.08 |
| 57301ab8 | The loop prefetched records that it no longer reads | `prefetchAdmissions` | 0.14 | 0.08 |
| | Those two together | All | 19.5 | 17.1 |
| 70769a4b | A flush or sort followed each log's links through the memtable, one dependent miss for each append. One sequential pass now lists the slots | Finding the slots | 0.39 to 0.51 | 0.04 to 0.10 |
| 82e80a93 | The key filters of 16 appends are checked in passes | `PrepareAppends` | 1.18 to 1.45 | 0.50 to 0.72 |
| 426a6d62 | A key flush groups 4-byte numbers, not a copy of 48 bytes for each key | `planSections` | 0.22 to 0.31 | 0.08, 0.09 |
| | | The whole flush | 0.69 to 0.88 | 0.69, 0.82 |
| ab6781ff | A stream prefetches the tenants and accounts of a batch | Admitting appends | 1.23, 1.28 | 1.06, 1.07 |
| | | Writing results | 0.90, 0.95 | 0.86, 1.13 |
| b0c0cd1f | Five misses on the loop: the epoch in the metadata record, the idle operation, the key index's slot of the log, the applied log at admission, the memtable's next entry. Measured together | Submission | 1.13, 1.30 | 0.61, 0.73 |
| | | Answers | 0.65, 0.73 | 0.49, 0.59 |
| 5afba37a | CRC-32C by 512-bit carry-less multiplication, for WAL records and peer frames | ns for 8,400 cached bytes | 375 | 198 |
| | | For 64,000 | 3,362 | 1,341 |
| 528632bf | A sort prefetches the next appends while it verifies the current ones | `BenchmarkSort`, s in gathering and verifying | 0.36, 0.38, 0.38 | 0.17, 0.26, 0.24 |
| b0dcb14c | 82e80a93 allocated once a log had over 8 runs, which no short run showed | Part of a long run's profile | 0.7% | No allocation |

All changes up to 528632bf, in three consecutive runs: 15.5 µs with them, 20.2 without, and 16.6 with them. The nodes stored 319,000, 253,000 and 303,000/s. **The target of 12 is missed.**

The standard library computes CRC-32C at 20 GB/s, and `klauspost/crc32` had the same speed, so 5afba37a had assembly code of its own. It was removed again. It saves 0.02 to 0.03 µs for each KB and pass,
which by arithmetic is 1 to 2% of an append. That does not pay for processor-specific code in the checksums that protect the data. The totals in this file include it.

## Other loads

Two clusters at once on 16 overloaded cores, without these changes and with those up to b0c0cd1f. One pair each. Contention for the cores inflates every figure.

| Load | µs without | With | p50 in ms without, with |
|---|---|---|---|
| 1 KB, closed loop | 26.5 | 24.8 | |
| 100 bytes | 17.3 | 14.7 | |
| 16 KB | 157.5 | 151.4 | |
| 1 KB, retained, TLS; up to ab6781ff, against a slightly older build | 46.7 | 42.5 | |
| 5,000/s | 413.3 | 413.4 | 4.4, 4.6 |
| 100,000 tenants at 40,000/s | 113.1 | **118.5** | 74, 94 |
| The same at 30,000/s, of which both stored about half | 153.7 | **183.5** | |

With 16 KB, system calls take 41%, checksums 11% before 5afba37a, and copies 9%.
With 100,000 tenants, the work is not that of appends. The collector takes 24%, and the scans of all logs in each second 11%: `MaintainLogs` and `publishRetention`.
In both pairs most of the difference is in the collector; the append's own functions took about the same time. Whether the changes cause it is unknown.
The leader's table of filter snapshots has 8,192 slots in use, so those tenants also collide there. None of that was changed.

## On 32 cores

`--node-cores 7`, four shards, no admission, 4 s scored. Three alternating runs of 4c489e1f and of the same with these changes to the nodes reverted. The host's steal time varied too much to compare their rates.

| Load | Changes | Stored per s | µs | Steal time, % |
|---|---|---|---|---|
| Closed loop: 12 clients, 4 appends for each tenant | Without | 231,000, 697,000, 718,000 | 39.3, 22.2, 22.4 | 13, 8, 13 |
| | With | 661,000, 688,000, 882,000 | 21.8, 21.2, 19.8 | 20, 19, 4 |
| `peak.yaml`, with a ramp of 9 s | Without | 193,000, 630,000, 578,000 | 60.1, 25.2, 24.7 | 25, 13, 12 |
| | With | 567,000, 684,000, 703,000 | 23.7, 21.4, 23.2 | 18, 18, 1 |

**`peak.yaml` fails in every run.** In the quietest, the p99 was 30 to 41 ms from 490,000 to 700,000/s, and a backlog formed above that, with 16 of the nodes' 21 cores busy.
The closed loop stored a quarter more on the same host, at a p99 of 27 ms. It has three times the streams, no skew and no backlog; which of those matters was not measured.
An append costs about 4 µs more here than on 2 cores for each node. Smaller batches and cache lines that move between more cores are the likely causes; that was not measured either.

## Not kept

| Option | Result |
|---|---|
| Huge pages for the heap, by `MADV_HUGEPAGE` | 17.1 to 16.3 µs in one pair; 24.8 and 29.0 to 21.9 on 32 cores in overload. A first access still [stops the loop for 10 ms](engine.md#the-pipeline) |
| `MADV_COLLAPSE` of resident ranges in the background, so that no page fault takes a huge page | A microbenchmark only. One collapse took 7 ms at the median, and 1.7 ms, up to 7.7, if a huge page had just been touched and freed. A heap needs about 150, and each blocks its range for an unknown part of that |
| Prefetching the records in `Draft.FillBuffer`: c940ec43, removed by 2b1b0dbe | 0.46 and 0.62 µs with it, 0.44 to 0.70 without. A prefetch helps only where computation can overlap it, as in the sort |
| `REP MOVSB` for the copy into the WAL | Copy and checksum, in ns for 1 KB: 150 and 136, against 137 and 148 |
| The checksum of each WAL record right after its copy | 185 and 172; with prefetching 146 and 127 |
| Prefetching the filters' rows in one tight loop | `MarkAbsentKeys` had 6.4% of the profile, against 5.3%, in one pair |
| Writing a retained import once | Not tried |

## The load generator

A sender took 4.0 µs for each append with a backlog, and `peak.yaml` gave each of its four senders 250,000/s. 79ec4fd4 adds a sender for each 100,000/s of a client.

## Wrong guesses

- Copies and checksums would be the largest cost. In user space they are 2.2 µs; a truncated integer alone cost 1.4. A hint that is verified hides its own failure, so only a profile shows it.
- The first runs on 32 cores had three shards, and stored 370,000 to 670,000/s of 1,000,000 with a third of the nodes' cores idle. With that number, each node's leaders were all in one shard.
