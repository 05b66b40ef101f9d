# One million appends a second on three nodes

## Problem

With [five shards](shards.md), `peak.yaml --node-cores 7` stored 685,000 to 752,000/s of 1,000,000, at 22 to 24 µs of CPU per append. The target is all of them at a p99 under 20 ms, and 12 µs.
**All three are missed, and so is `peak-slow-zone.yaml`.** The whole workload stores 760,000 to 809,000/s at 19 µs. On the best host, runs of 12 s stored 995,000/s at 18 µs.

## Method

A virtual machine with 32 AMD EPYC vCPUs, tmpfs and loopback. Unless stated, a figure is **one run** of 8 to 12 s, whose last 3 to 5 s are scored, with under 3% steal time. Runs of different rows can be from different hosts.
Differences under about 5% mean nothing. Two of seven series had 20 to 58% steal time and are left out, unless stated; the full 30 s stored 557,000/s in one of them.
Profiles are `perf record -e cpu-clock -g` of all nodes. The machine has no performance counters, so cache and TLB misses show only as time in prefetches and first accesses.

## Where the time goes

In µs for each append, summed over the nodes. Before: 700,000/s offered to 2c5a5ba7 with five shards, at 9% steal time. After: a closed loop at 870,000/s, with the changes up to 1281768a.

| Work | Before | After | Roofline | What remains |
|---|---|---|---|---|
| Event loops | 7.7 | 5.7 | 1.0 | Three applications 1.2, admission and proposal 1.1, submission 1.0, answers 1.0, rounds and ticks 1.4 |
| Reading the clients' streams, without key filters | 3.5 | 3.1 | 0.5 | Decoding and digest 0.8, tenants and accounts 0.9, socket and poller 0.7 |
| Key filters | 1.6 | 0.2 | | 0.5 after 30 s |
| Writing results | 1.6 | 1.5 | | Accounts that several cores write 0.7 |
| Writing to peers | 2.4 | 1.8 | 0.5 for both | Sockets 1.3, encoding and checksum 0.4 |
| Reading from peers | 2.1 | 1.7 | | Sockets 0.7, decoding and key hashes 0.7, checksums 0.2 |
| WAL writes | 2.0 | 2.2 | 1.7 | `pwrite` 1.1, copy 0.4, the followers' checksums 0.4. The loops no longer do 0.4 of it |
| Key index flushes and merges | 1.1 | 1.4 | | Filter construction 0.6 |
| Offset index flushes, new segments | 0.8 | 0.4 | | |
| Scheduler, its monitor thread, collector, other | 1.3 | 1.3 | | |
| **Sum** | **24.1** | **19.3** | **3.7** | Of that the kernel 5.2, with 1.4 in copies and 1.5 in thread wake-ups |

**A full machine is slower, and that is most of the distance to 12 µs.** One build in a closed loop, with `GOMAXPROCS=2` and five shards:

| Host | Stored/s | µs |
|---|---|---|
| One cluster on an otherwise idle machine | 366,000 | 14.9 |
| Four such clusters at once | 244,000 to 252,000 each | 19.0 to 19.4 |
| One cluster with 7 cores for each node | 870,000 | 19.3 |
| An earlier build on 6 cores of another machine, at different times | 253,000 to 364,000 | 11.2 to 16.3 |

So spreading a node over seven cores costs nothing by itself. The vCPUs share cores, caches and memory. The guess that cache lines between a node's threads were the cause was wrong.

## Changes

| Commit | Change | Measured | Without | With |
|---|---|---|---|---|
| 933c507d | [Shared rounds and connection](shards.md#a-light-load) | µs; p50 in ms at 700,000/s | 24.8; 3.7 | 23.3; 5.6 |
| bfb6b809 | One compute-bound job of each priority. A checkpoint ran eight jobs of 5 to 25 ms on seven processors. Measured with a fixed limit of one | p99 at 700,000/s | 44.5 | 27.3 |
| 6406a2dd | One Bloom filter for eight unmerged runs of the key index | µs in checks; in building it | 1.5; 0 | 0.2 to 0.5; 0.1 to 0.3 |
| 064fda36 | The WAL defers more than 4 MiB of copies. The loops made the others, with its mutex | µs of copies on the loops | 0.4 to 0.8 | Under 0.1 |
| 1281768a | A leader computes an entry's checksum once, and combines it into those of two frames and the WAL | µs in checksums | 0.97 | 0.59 |
| 77a3789c | Peer sockets keep their processor during a call. Measured as a prototype | Closed loop, per s; µs | 870,000; 19.3 | 928,000; 17.9 |
| b016f515 | The generator leaves the nodes' cores | p50, p99 at 900,000/s | 90, 1,376 | 10.6, 77 |
| 162fd8cb | A busy WAL overlaps flushes of over 2 MiB, and writes ahead in three jobs | `peak-slow-zone`: typical flush in ms; imports in MB/s | 14.2; 7 | 4.5; 87 |
| 20dac316 | Huge pages for the heap | p99 at 900,000/s; in `peak-slow-zone` | 63; 57 | 46; 37 |
| 7834418d | A link's window starts at the rate that the link has carried | `peak-slow-zone`: disk reads in MB/s. The second run had pinned nodes and 7% steal time | 261, 295 | 160 |

The rule that a flush of over 2 MiB is a backlog was sized for 128 MB/s. Once one flush reached that size, the next did too, and one job at a time carried about 700 MB/s on a modelled disk and 1,200 on tmpfs.

The Bloom filter helps most in a young index. After a day most of the 20 runs are merged ones, and it should save about a third of the checks. That was not measured.

Huge pages save 3% of the CPU time at most. They remove a p99 of 50 to 60 ms in the ramp's second second, in every run, so their gain is probably in the faults of a growing heap.
They [were removed before](engine.md#the-pipeline), because a host that backs memory on demand takes 10 ms for each. A node now measures eight faults at its start. A host on which only some memory is backed can pass that probe.

## Not kept

| Option | Result |
|---|---|
| Collapsing resident ranges into huge pages in the background: cacb1fe8, removed by 4d99600e | 80% of the heap became huge, but 19.3 µs against 19.0, and the ramp's p99 stayed |
| Huge pages for the generator | 8.6 cores against 9.2, and the same p99 |
| Each loop locked to a thread | 841,000/s against 870,000 |
| Seven shards on seven cores | 970,000/s at 19.1 µs against 995,000 at 18.0 |
| Checkpoints every 2 to 3 s instead of every 0.8 | 18.6 µs against 19.3, with 150 MiB more memory, a WAL that grows for longer, and a longer replay |

## Result

Whole workloads with 20f11b69 and the defaults, in this order on one host:

| Build | Workload | Stored/s | µs | p50, ms | p99, ms | Node cores | Most steal time |
|---|---|---|---|---|---|---|---|
| 20f11b69 | `peak` | 760,000 | 19.4 | 4,915 | Infinite | 14.8 | 6% |
| 2c5a5ba7, five shards | `peak` for 16 s | 787,000 | 22.1 | 2,327 | Infinite | 17.4 | 5% |
| 20f11b69 | `peak --scale 0.8` | All 800,000 | 20.0 | 14.5 | 59 | 16.0 | 9% |
| 20f11b69 | `peak-slow-zone` | All 600,000, and 54 MB/s of imports | 25.9 | 18.0 | 44 | 15.5 | 5% |
| 20f11b69 | `peak` | 809,000 | 19.3 | 3,047 | Infinite | 15.6 | 0.4% |

**Beyond its capacity, this build stores no more than the earlier one,** and leaves 5 to 6 of 21 cores idle. The cause was not traced. The generator is seconds behind, and a typical append waits 38 ms between the client and the node, and 9 in admission.
Candidates are admission, the stream readers, the one connection between two nodes, and the one job of a checkpoint. `peak-slow-zone` logged no snapshot, and read 445 MB/s from the disks.

Shorter runs on a host without steal time had all changes but the last, and admission. The first two rows have checkpoints every 2 s.

| Offered/s | Stored/s | µs | p50, ms | p99, ms | p99 of single seconds | Node cores |
|---|---|---|---|---|---|---|
| 1,000,000 | 995,000; 1,431 refused | 18.0 | 22 | 285 | 29 to 365 | 17.9 |
| 1,000,000, without admission | 991,000 | 18.3 | 32 | 254 | 58 to 307 | 18.2 |
| 900,000 | 899,000 | 18.7 | 10.9 | 46 | 24 to 56 | 16.8 |
| 700,000, an earlier build with small pages | 700,000 | 21.8 | 5.5 | 18.7 | 13 to 26 | 15.3 |

`peak-slow-zone.yaml`, shortened to 22 s with 7 s of fault, stores all 600,000/s and 76 to 87 MB/s of imports. Its p99 is 16 to 25 ms before the fault, and **31 to 86 during it**. The logs showed leader handoffs, and no snapshot among their frequent messages.
In the slowest 1%, the remaining follower's flush takes 13 ms and the replication 17. The nodes read 160 MB/s from their disks although the one sampled shard had no catch-up; those reads were not traced.

## What stands in the way

- **The processors.** 1,000,000/s take 18 of 21 cores, and the p99 passes 20 ms at about 15. That needs 15 µs on a full machine. The profile is flat: no function of the project has over 0.3 µs, apart from copies, prefetches and checksums.
- Go has no priorities. Each checkpoint, collection or new segment takes one or two of seven processors for tens of milliseconds, which is more than is spare.
- Small items of 0.1 to 0.3 µs each were found and left: the shared counters of the memory pool, a stream's mutex for each result, the account's queue in the inbox, and the followers' second checksum pass.
- The generator takes 9 µs for each append, mostly cache misses in the SDK, and so 9 of the other 11 cores. It was not made cheaper.

## Writing a retained import once

Not built. Two runs at once of 30 MB/s of retained payments and about 15 MB/s of imports wrote 9.03 bytes for each payload byte with retained imports, and 8.21 with imports that expire before the sort.
That is 2.5 bytes for each imported byte, near the 3 of three replicas, and 9% of that mix. It is an upper bound: the chunks of an import lie between other tenants' records in the WAL,
so they would need a file of their own with its own fsync for each chunk, or would pin their segments.

## On a host without steal time

d417d949 ran the whole `peak.yaml` alternately with c141ecf, on another host, after 108 GiB of its memory had been touched. Steal time stayed under 1%.
All three runs stored all 1,000,000/s at 17.3 to 17.7 µs, with a p50 of 13.6 to 15.4 ms and a p99 of 44 to 59 ms. The nodes used 17.3 to 17.7 of their 21 cores. c141ecf stored 267,000 to 376,000/s.
The hosts differ, and so do the builds, so this does not show what caused the gain over the runs above.

[peak-tail.md](peak-tail.md) traces the tail, the lost rate and the reads.
