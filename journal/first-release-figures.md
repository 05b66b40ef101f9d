# Figures up to the first release

The manual once listed these runs of some 15 commits, so a reader could not tell which described the product.
[docs/performance.md](../docs/performance.md) now has one set. Unless another commit is named, the one-host figures here are from 9142559,
with 12 nodes and the generator on 32 vCPUs and one shared virtual disk. The generator then woke once per millisecond.

The README of that release showed `hollowmere-modelled` as "450 MB/s, 19.7 ms". That was the offered rate: the run stored 348 MB/s and missed three limits.

## Workloads

The limit is a p99 of 20 ms, overall and for each tenant or each 5 s window as the workload file says. Each cell lists the runs in order, in ms. Bold figures miss a limit of their file.

| Workload | Load | Disk | p99 | Worst tenant or window | Other results | Passed |
|---|---|---|---|---|---|---|
| `imports` | 100,000/s, imports, a zone at 150 ms | real | 9.9, 10.8, 12.0 | Tenant 15.3, 18.7, 19.3 | Imports 163, 163, 163 MB/s | 3 of 3 |
| `hollowmere` | 300,000/s, imports, a zone at 150 ms | real | **25.7**, **23.2**, 16.1 | Tenant **32.8**, **31.0**, **21.1** | Imports 36, 37, 36 MB/s | 0 of 3 |
| `hollowmere-modelled` | The same with 453 MB/s of imports offered | modelled | 19.7, 15.6, 16.2 | Tenant **22.5**, 17.2, 17.5; window **21.9**, 16.9, 17.3 | Imports **348**, 502, 478 MB/s | 2 of 3 |
| `flood` | 60,000/s, floods, imports, a zone at 150 ms | real | **819.2**, 12.2, 11.3 | Tenant **1,228.8**, 17.0, 14.8 | Heavy flood 92,000, 101,000, 110,000/s, split 3.02, 3.00, 3.01 to 1 for weights of 3 to 1 | 2 of 3 |
| `single-log-import` | 4,700/s beside an unlimited import, 3 nodes | real, fresh | 8.3, 8.4, 8.3 | Tenant 8.6, 8.7, 8.6 | Imports 310, 258, 260 MB/s. Without them, 04f4a92 had a p99 of 5.4 | 3 of 3 |
| `slow-disk` | 100,000/s, imports, 7 minutes of disk faults | real | 16.8, 16.0, 16.2 | Window **29.6**, **25.7**, **25.9** | RSS 495, 485, 492 MiB | 0 of 3 |
| `failover` | 100,000/s; kill, pause, partition, loss of a zone | modelled | 13.4, 12.8, 13.4 |  | Longest outage 627, 649, 675 ms; capacity after over before 1.000, 0.972, 0.975 | 3 of 3 |
| `cpu-limit` | 600,000/s | tmpfs | 14.3, 12.5, 12.7 | Tenant 19.1, 16.5, 16.1 | At 840,000/s, an earlier commit had 211 ms | 3 of 3 |

*Steal time* is CPU time that the host withholds from the machine.

| Miss | Cause |
|---|---|
| `hollowmere` | It needs 1.1 GB/s, and the first two runs had 4% steal time. The device stalls for 20 ms in many seconds, and fairlog's own 5 ms of batching and wake-ups leave little room for that. A program that only replicates meets fewer stalls, so they are not the hardware's limit ([journal](wal.md#contiguous-buffers)) |
| `hollowmere-modelled` | 5% steal time, and up to 11% in a window |
| `flood` | Several stalls within 30 s, the longest for 1.1 s in nearly all groups, and 1,773 payments were refused. Steal time was low, so the shared device is the probable cause, but its counters were not recorded |
| `slow-disk` | 6, 6 and 8 of 80 windows. Eleven came with 13 to 28% steal time. The other nine are in the 20 s in which the recovered zone is refilled, with small reads (up to 35,000 a second on 71f0a7f) from the device that its peers write to ([journal](catch-up.md)) |

## Against the baseline and other systems

These ran in turn, three times, on the same machine and its real disk, with 12 processes and 64 groups.

| System | Load | Seconds measured | p99, ms |
|---|---|---|---|
| fairlog at 71f0a7f, whose device fell to 0.75 GB/s in the first two runs | `hollowmere` | 60 | **3.1% refused**, **3.9% refused**, 13.9 |
| The tag `baseline` (9fa1c5a), with its own generator | `hollowmere` | 60 | **33.3**, **544.8**, **30.8** |
| A program that only replicates and fsyncs, overwriting 1.5 GB of files | 300,000/s, imports, a zone at 150 ms | 10 | 17.7, 7.2, 7.0 |
| Dragonboat v4, without deduplication | 50,000/s, no fault or import | 12 | 17.2, 12.3, 12.5 |
| NATS JetStream 2.15 with `sync_interval: always` | 3,500/s, no fault or import | 12 | 14.8, 6.9, 6.3 |

On a second machine, whose disk is slow on new blocks, `baseline` and 32f49bb both refused 40% or more of `hollowmere`, and `imports` had a p99 of **75 to 330 ms** on 8a973ee.

## What admission gains

![The payments' p99 in each second, with admission on and off](../docs/images/admission.svg)

From earlier commits, one run for each figure:

| Workload | p99 with admission, ms | With `--admission none`, ms |
|---|---|---|
| `imports --scale 0.5`, real disk (the plot) | 9.7; worst tenant 13.4 | 19.5; worst tenant 35.1 |
| One unlimited import on modelled disks of 125 MB/s | 10.7, 10.2, with imports at 92 and 95 MB/s | 134, with imports at 115 MB/s |

## Cost

| Load | Node CPU per write | Disk bytes per payload byte | Peak RSS of a node |
|---|---|---|---|
| `hollowmere` | 49, 51, 50 µs | 3.42, 3.41, 3.42 | 465 MiB |
| `cpu-limit` | 31, 31, 31 µs | 3.43, 3.43, 3.43 | 461 MiB |

A program that only replicates and fsyncs takes 33 to 35 µs at 300,000 writes/s. Most of the cost is wake-ups, so it hardly falls with the rate: the nodes use 13 cores for `imports`, and 19 for `cpu-limit`.
On an earlier commit, TLS on every connection added 6 µs per write and 0.2 ms to the p99.

## One caller

Commit 97e86a9: three nodes on the disk of an idle 8-core virtual machine, one call at a time. Each cell is the range of three runs' medians, in ms. [The journal](request-paths.md) has more paths, and tmpfs.

| Path | 1 KB | 8 MiB |
|---|---|---|
| SDK append | 0.51 to 0.56 | 17 to 18 |
| SDK read | 0.44 to 0.58 | 10 to 14 |
| SDK append until a tail has it | 0.53 to 0.63 | 20 to 25 |
| SDK `ResolveKey` that fences | 0.58 to 0.77 | |
| HTTP append at the leader | 0.61 to 0.62 | 21 to 23 |
| HTTP append, forwarded | 0.75 to 0.79 | 26 to 29 |
| HTTP read at the leader | 0.40 to 0.45 | 11 |
| `fairlog append` of one line | 8.7 to 9.3 | |

`fairlog append` imports 1,000-byte lines at 500 MB/s. On an earlier commit it imported a 5 GB file in 121 MiB of memory.

## Other conditions

On tmpfs, on the 32-core machine:

| Workload | Condition | p99, ms | Worst tenant | Worst window | Passed |
|---|---|---|---|---|---|
| `bursts` | Bursts of 4 times the mean rate beside unlimited imports, with a slow and a stalled disk | 8.9, 9.2, 8.8 | 12.9, 15.1, 14.7 | 10.4, 11.6, 11.6 | 3 of 3 |
| `distant-zones` | Modelled 4 ms disks and 3 ms between zones, with floods, imports and a slow zone | 19.2, 18.3, 19.1 | 21.0, 20.2, 21.2 | 20.2, 19.2, 20.1 | 3 of 3 |
| `hostile-clients` | Modelled disks of 125 MB/s, 1,000 connections, a flood that ignores `retry_after`, and 400 closed loops | 10.8, 11.3, 11.5 | 20.4, 14.1, 15.0 | 13.9, 13.2, 13.7 | 3 of 3 |
| `record-sizes` | Records from 30 bytes to the limit, with readers, on small modelled disks | 11.8, 11.2, 11.3 | 114.2, 12.5, 14.1 | 82.4, 12.4, 12.3 | 3 of 3 |
| `demo` | Imports and a slow disk; it checks no times | 3.2, 3.6, 3.3 | 4.4, 4.4, 3.8 | 3.7, 4.4, 3.7 | 3 of 3 |

Figures above 20 ms that are not bold have no limit in their file. In the first run of `record-sizes`, all populations stalled for 110 ms while a disk was slow and two 16 MiB records were read. The machine did not pause, and the cause is not known.

With the three nodes and the generator on 8 cores, 513680c had **20.9 to 21.9 ms** in `distant-zones`, and **45 to 230 ms** in `hostile-clients`, where the generator was 230 ms late in two of three runs.
On an earlier commit, disks of 30 MB/s gave 27 to 39 ms in the simulator.

## Separate machines

Unless a figure names another commit, it is from 04f4a92 on virtual machines with 6 vCPUs (AMD EPYC) and one node each, in three zones. The hosts are shared,
and their network is a software tunnel that uses the machines' own cores. Speeds vary between machines and between runs.

| The machines' own limit | Median | Range |
|---|---|---|
| 64 KiB overwrite and `fdatasync`: p50; p99 | 0.35 ms; 0.8 ms | 0.2 to 1.0 ms; 0.4 to 4.0 ms |
| Synced 1 MiB writes | 1,370 MB/s | 515 to 2,600 MB/s |
| TCP sent by each node while all 96 send | 193 MB/s | 105 to 336 MB/s |
| UDP round trip under light load: p50; p99 | 2.1 ms; 8 ms | Single links stall for 100 ms or more |
| Cores that the host takes from a loaded machine | 0.25 on average | Up to 3.2 |


## Idle cost

| CPU, % of a core | Lowest node | Median | Highest |
|---|---|---|---|
| 12 machines with 4 vCPUs, 64 replicas each, no tenants (the change in e9f7000) | 0.9 | 3.5 | 4.2 |
| 96 machines, 32 replicas each, 30,000 tenants | 2.0 | 3.6 | 6.3 |

Four of the 96 nodes were above 5%. The metadata group's three nodes used 3.6 to 4.2%. The same work costs up to four times as much on one machine as on another.

The following are from 79e8a58, with 48 nodes and 1,024 groups on one 32-core host.

| Subject | Cost |
|---|---|
| Connections | About 12. The three nodes of the metadata group connect to every node |
| Heap | 5 MB with 64 replicas, plus 350 bytes for each tenant of the cluster |
| Creating tenants | 7 ms for one; 1.1 s for 30,000 with `CreateTenants` |
| Restart of all nodes with little data, until every group has a leader | 1.3 s |
| Elections when a zone's processes are killed; when they go silent | 0.3 s; 1.0 s |

## Scale-out

Measured with [`fairlog bench --endpoints`](../docs/benchmarking.md#a-running-cluster). Every 12 nodes had 128 groups, 3,750 tenants and four generator machines with one client each.
The load was Zipf 0.6 over all tenants, with 10 s of retention and 13 scored seconds. Every run passed verification.

Each cell is the p99 in ms of one run. For 12 nodes, a range with its median covers eight or nine runs, eight of them side by side on the machines of the 96.
In the first three columns every generator writes to every node. With `--pin-groups`, each writes to three nodes.

| Writes/s per node | 12 nodes | 48 nodes | 96 nodes | 12, pinned | 48, pinned | 96, pinned |
|---|---|---|---|---|---|---|
| 1,042 | | | **18.7** | | | |
| 4,167 | **18.7** to 101 (22) | 27.9 | 63 | | | **18.9** |
| 8,333 | 23.8 | 34 | 47 | 24.4 | 20.9 | |
| 16,667 | 23 to 63 (28) | 37 | 67 | 24 to 46 (30) | 21.4 | 33 |
| 25,000 | 28 to over 1% refused (36) | 65 | 244, 0.03% refused | 27 to 2,228 (40) | 34 | 65 |
| 31,250 | | | | | | 1,696, 0.03% refused |

| Highest rate that was measured | 12 nodes | 48 nodes | 96 nodes |
|---|---|---|---|
| With a p99 under 20 ms | 50,000/s, in three of nine runs | None of those tried | 100,000/s; pinned 400,000/s |
| With no refusal | 300,000/s, in six of nine runs | 1,200,000/s | 1,600,000/s; pinned 2,400,000/s |
| CPU per write at 25,000 writes/s per node; pinned | 48 to 53 µs; 43 to 48 µs | 55 µs; 46 µs | 57 µs; 46 µs |

The cost per node does not grow with the cluster when clients are pinned, and by about 12% when they are not. The latency is limited by:

- **The hosts, at every size.** A write makes two round trips, whose own p99 is 7 to 35 ms under load. In the pinned run at 1,600,000/s, the eight sets of four machines that lost least CPU time to their
  hosts had a p99 of 13 to 21 ms, and the eight that lost most had 24 to 91 ms. On quieter hosts with 8 vCPUs, 79e8a58 reached 350,000/s on 12 nodes at 19.8 ms, and 41b3ea3 reached 1,600,000/s on 96, pinned, at 18.6 and 21.2 ms.
- **The clients' packet rate, at 96 nodes without pinning.** A generator then sends 22,000 packets/s, against 2,300 when pinned, and its bare round trip rises from 2.6 ms to 10 ms.
- **Single links, from 25,000 writes/s per node.** A node then receives 83 MB/s, which is 43% of the median limit and 79% of the lowest.

A p99 under 20 ms at 3,000,000 writes/s has not been measured. From the CPU per write, 96 to 120 nodes should reach it on dedicated machines with a hardware network; that is an extrapolation.

## Faults under load

Measured on 12 machines with 64 groups, one run per figure. Without a fault these machines had a p99 of 23 to 45 ms at these rates. Every run passed verification.

| Load and fault | p99 | Effect |
|---|---|---|
| 200,000 writes/s and 34 MB/s of imports offered; one zone's disks at 60 IOPS for 20 s (2cff08f, two runs) | 82 ms; 1.3% refused | In the first run most seconds kept 25 to 37 ms, and nine had 130 to 214 ms. In the other, a remaining machine was slow too |
| The same at 300,000 writes/s, for 23 s | 408 ms, 0.35% refused | Bursts of 100 to 550 ms. The refusals came during the catch-up |
| 300,000 writes/s and the imports; one machine loses power for 10 s (2cff08f) | 485 ms, 0.6% refused | Its groups stop for 1.3 s. Most refusals came while it was down. It leads again 13 s after its restart |
| 200,000 writes/s; three nodes added | 26 ms | 12 groups move in 20 s, with no refusal. The p99 is about 26 ms before, 27 ms during and 21 ms after. The 15 nodes then carry 375,000 writes/s at 36 ms |
| 150,000 writes/s; 15 ms added to one machine's link (7ac471f, 8 vCPUs) | 24 ms | Its leaders leave within 3 s. Where they stay, the p99 is 43 ms |
| 150,000 writes/s; no metadata quorum for 26 s (79e8a58, 8 vCPUs) | 20.1 ms | Writes and elections continue. Tenants cannot be created |

## Correctness runs

None of these runs violated guarantees 1 to 7 or 9. All ran on virtual machines, and [the journal](history-checks.md) lists their faults.

| Run | Commit | Extent |
|---|---|---|
| Simulator | fc9ed1f | Seeds 790,001 to 800,000 |
| `fairlog check` on one host, with 3 nodes, and 6 with TLS | fc9ed1f; 9142559 | 4 runs, 2.0 million operations; 2 runs, 0.7 million |
| Concurrent Writers with repeated keys, under kills, pauses, moves and token rotation | fc9ed1f; 9142559 | 3 runs, 2.2 million appends; 2 runs, 4.2 million |
| `fairlog check --endpoints` on separate machines, with kills, partitions and power loss on all | 8a973ee | 6 machines, 1.6 million operations and 2.1 million bench appends; also full disks, wipes, and a rolling downgrade and upgrade |
| `AppendAsync` with cancellations and `Close` under load | 8a973ee | 13.1 million appends |

The 90,000 seeds before those found [four defects](simulator.md#bugs), so more of that rarity are likely. Reviews found
[three safety defects](history-checks.md#what-the-generators-never-produced) in combinations of features that neither the simulator nor `fairlog check` generates. Each has a test of its own.
Scripts confirm that a block-level restore loses an acknowledged append under the [stated conditions](../docs/guarantees.md#empty-old-and-damaged-disks).
Guarantee 8 has [known misses](../docs/performance.md).
