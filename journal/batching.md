# Batching, CPU and the tail

## Roofline

For 300,000 writes/s of 1 KB on 12 nodes and one 32-core virtual machine:

| Resource | Need | Limit | Measured |
|---|---|---|---|
| Disk bandwidth | 3 × 306 MB/s of payload | about 1.4 GB/s, shared; the host varies from 0.7 to 1.6 | 1.05 to 1.15 GB/s: 3.3 bytes per payload byte |
| Flushes | one per node per round trip | about 10,000/s, shared | about 700/s per node, 8,400/s in all |
| Network | 0.6 Gbit/s into each node | about 1 GB/s per loopback connection | not a limit on one host |
| CPU | 33 µs per write for a program that only replicates and syncs | 32 cores, with the generator | 47 to 60 µs per write: 14 to 18 cores, and 5 for the generator |
| One event loop | 25,000 writes/s led and 75,000 applied; 37,500 led with a zone down | 1 core | 0.64 of a core with a zone down |

The profile is flat. System calls and futexes are 23%. The loop is 47%, and its time is cache misses: a key lookup takes 1.8 µs, an insert 0.6 µs. At low load nearly all CPU is wake-ups: three nodes use three cores at 2,000 writes/s.

## Changes

Shortened workloads. The host stole between 0.1% and 11% of the CPU time, which moves p99 more than most of these changes, so runs on a noisy host are left out where a quiet one exists. The alternatives are in 07bb606.

| Change | Workload | Before | After | Kept |
|---|---|---|---|---|
| No batching interval → 1 ms, in the SDK and at the leader | `imports.yaml` | p50 4.4, p99 20.1 ms, 165 µs | p50 5.3, p99 13.0 ms, 147 µs | yes |
| The same at low load | 3 nodes, 4,700/s | p50 6.1, p99 9.9 | p50 6.6, p99 10.2 | yes; an idle leader and a sequential client never wait |
| Proposal interval 500 µs → 1 ms | `imports.yaml` | p99 12.0, 164 µs | p99 13.0, 147 µs | yes |
| The same | `hollowmere-modelled.yaml` | p99 19.6, 65.5 µs | p99 19.3, 63.5 µs | yes |
| Huge pages for the Go heap (40c0f93) | `hollowmere-modelled.yaml` | p99 20.1, 59.0 µs | p99 19.6, 58.2 µs | no |
| `GOMAXPROCS` 4 → 2 per node | the same | p99 19.6, 58 µs | p99 36.6, 48 µs | no |
| `GOMAXPROCS` 4 → 8, with 256 MiB between collections | the same | worst tenant 34.3 | worst tenant 22.0, RSS 630 MiB | 8, and 128 MiB |
| Writing ahead during every fsync | the same | p50 11.7 | p50 11.2 | no |
| Up to four overlapping flushes | the same | p50 11.5, worst tenant 42.5 | p50 10.0, worst tenant 28.3 and 31.5; p99 unchanged | yes |
| Six, from 64 KiB | the same | p50 10.0 | p50 9.7 | no |
| Overlapping every 2 ms on a 4 ms disk (with a smaller delay target) | `distant-zones.yaml` | p50 15.1, p99 24.4 | p50 13.4, p99 21.6 | only on such disks |

Overlapping syncs of one buffered file could let the wrong caller consume a writeback error, so those are serialized. Direct writes return their errors themselves.

## Wrong guesses

- Cache and TLB misses fill the profile, so huge pages should help. They did not; the host probably backs the guest with small pages.
- The first run on a fresh virtual machine was a disaster (refusals at a median of 15.6 ms) and was blamed on huge pages. Later runs touched the memory first, and it did not recur.
- Fewer threads use less CPU, so they should lower the tail on a shared host. With two, a checkpoint's job and a collection leave none for the event loop.
- Most early measurements shared the machine with other work. Equal runs differed by a factor of three.

## A stall at 45 s and 75 s

Full-length runs of `imports.yaml` on the real disk had one window with a p99 of 48 to 89 ms, and their longest outage, at 45 s or 75 to 78 s. The shortened runs used for tuning never got that far.
Those are the times at which the WAL's 30 s timer removed unused spare segments, on all nodes at once, and this filesystem discards freed blocks synchronously. A busy WAL now keeps its spares, and removes
any beyond 32 one at a time.

## Second pass: fewer wake-ups, overlapped cache misses

65f19e3 refused 16% of `hollowmere.yaml` and used 62 µs per write. At 600,000/s the nodes used 19 cores and at 300,000/s 18, so nearly all CPU was a fixed cost per round.
One node made 11,000 context switches a second: 40% were the Go runtime's own short sleeps (`sysmon` and work stealing) and 47% were threads going idle.
Commit 2167cfb has the settings below as environment variables, and a trace of each node's flush, batch, queue and commit times per 100 ms.
Each row is one shortened run unless it shows two. CPU is comparable between rows of one block; p99 moves by 3 ms or more between equal runs.

| `hollowmere.yaml` on tmpfs | p50 | p99 | µs per write | Generator cores | Kept |
|---|---|---|---|---|---|
| 1 ms between proposals and in the SDK (12% steal) | 12.2 | 55.3 | 59.0 | 4.7 | |
| 2 ms between proposals (11% steal) | 7.4 | 20.9 | 55.2 | 5.1 | yes |
| 3 ms, and 2 ms in the SDK and the generator (6% steal) | 7.9 | 16.6 | 53.4 | 4.8 | no |
| 2 ms everywhere, `GOMAXPROCS` 1; 2; 3; 8 | 6.2; 6.7; 6.4; 6.9 | 93.2; 27.1; 12.7; 12.1 | 34.2; 47.7; 50.8; 53.7 | 3.3; 3.8; 4.1; 5.0 | 8 |
| 3 ms between proposals, 2 ms in the SDK | 7.2 | 12.4 | 52.7 | 5.2 | |
| + arriving appends wait for the next round instead of waking the loop (not committed) | 8.1 | 14.3 | 50.8 | 5.2 | no |
| + a stream's results are sent after the loop's batch, not at the first of them | 8.2 | 13.6 | 46.2 | 4.5 | yes |

With one scheduler slot the same work takes 34 µs, so a third of the cost is handing work between threads. It is not usable: any background job then delays every append.

Then the loop: about 55% of its time was in some thirty dependent cache misses per append, of roughly 280 ns each. Each stage (submit, admit, apply, complete) now prefetches one
level of objects for up to 32 appends before it touches any. Prefetching changes no result, so the simulator and the tests need not know about it.

| `hollowmere-modelled.yaml` | p99 | Imports, MB/s | µs per write | Loop busy | Kept |
|---|---|---|---|---|---|
| Before | 28.2 | 353 | 62.3 | 68% | |
| Batch prefetch | 21.9 | 445 | 58.1 | 62% | yes |
| + acknowledgments sent before the round, and 384 MiB between collections | 23.3 | 416 | 61.5 | 64% | no |
| Huge pages for the heap, this time confirmed in `/proc/meminfo` (019fa28) | 22.8, 18.7 | 483, 448 | 56.1, 54.2 | 53%, 51% | no |
| Without them, between those two runs | 19.3 | 450 | 57.6 | 57% | |
| 1.3 ms between proposals; 2 ms | 20.7; 20.9 | 445; 443 | 60.2; 59.9 | 64%; 58% | 2 ms |
| `GOMAXPROCS` 4 | 22.3 | 439 | 59.0 | 57% | no |

Huge pages save about 4% of the CPU. They were left out because a fault can then wait for memory compaction, and the first run had the worst tail of the three.
After prefetching, 13% of the loop is the prefetch instruction itself, probably waiting for page walks, and 10% is Go map lookups, which do not overlap.

Of the loop's events that took over 3 ms, 60% ran during a garbage collection; most of the others were preempted by the kernel. The heap now grows by one second of allocation, from 96 to 256 MiB. That change was not measured alone.

### What limits `cpu-limit.yaml`

At 600,000/s, 0.1 to 0.4% of the appends spent over 14 ms in a node. The rest of the tail is the generator: its senders were 5 to 13 ms late at p99, 2.8 goroutines were waiting for an SDK mutex
on average, and each of its collections stalled it for 15 to 19 ms. `vmstat` showed 50 to 69 runnable threads while a fifth of the CPU time was idle; a node's threads waited for a processor
half as long as they ran. This guest kernel packs threads onto few virtual processors.

| Change | p99 | Generator lag p99 | Kept |
|---|---|---|---|
| None | 23.2, 28.7 | 7.7, 12.9 | |
| `GOMAXPROCS` 4 for the nodes | 25.6, 21.4, 19.5 | 11.6, 7.2, 5.4 | no: modelled disks were worse |
| `GOMAXPROCS` 3 | 26.4, 18.8 | 9.9, 5.2 | no |
| 4, and each three nodes pinned to six cores | 31.4 | 7.9 | no |
| 4, and an SDK mutex that never hands the lock to a parked goroutine (c8702ff) | 21.8, 22.3, 21.1 | 5.2, 5.1, 4.6 | no: less lag, the same p99 |

[sdk-batching.md](sdk-batching.md) has the change that removed that contention.

## Third pass: page faults and collections

Commit 833f206 has the trace and most settings of this pass. The host alternated between two states, about 3 ms apart at p99, so only adjacent runs compare. Each row is one shortened run of `hollowmere-modelled.yaml` unless stated.

### The second in which a zone turns slow

It had a p99 of 68 to 98 ms, and was blamed on the handoffs. The trace showed that the delay came 100 to 400 ms after the fault, before any handoff, and that the *healthy* nodes' loops were 85 to 97% busy.
A profile of those 300 ms had up to 38% of all loop time in page faults, nearly all from `WAL.Append`. Every node's WAL cache was growing at the write rate, 190 MB/s, into new memory: on the slow nodes because
nothing became durable, and on the others because they pinned what the slow followers had not acknowledged. A fault costs 2.5 µs here, or 0.64 ms per MiB, and more if the host has to back the page too.

Buffers are now allocated and touched in a job, and a live follower with a slow disk pins no cache, since it holds those entries itself. The two were measured together (e00edcc).

| | p99 of the 5 s with the fault's start | Appends over 14 ms inside a node, in its worst 100 ms |
|---|---|---|
| Before | 27.4, 34.0, 31.4 | 11,474; 19,089; 14,044 |
| After | 19.3 | 1,957, in the handoffs |

### Collections

With 1 GiB between collections, the generator collected every 30 s. Its mark phase took 58 to 64 ms under load, against 13 ms idle, and that second had a p99 of 31 to 49 ms while the nodes' own times were normal.
The only two windows over 20 ms in a full run, at 20.5 and 20.1, were those that span 32 s and 62 s.

| Option | Worst window | Generator's worst second | Nodes: 95th percentile of each 100 ms's longest append | RSS, MiB | Kept |
|---|---|---|---|---|---|
| The runtime's trigger | 18.7, 27.3 | 31, 49 | 15.8 in the second | 454, 452 | for nodes |
| A collection forced at two thirds of a larger goal, to avoid assists (dc190a8) | 17.8, 17.2 | 29, 29 | 15.4, 15.1 | 516, 480 | no: a polling goroutine and more memory for half a millisecond |
| The generator collects after 128 MiB per core, 4 GiB here | | none within 80 s | | | yes |

The last row removes a client's collections from the measurement. A real client has its own.

### Huge pages, a third time

| Workload | Without: p99, worst tenant | With | Loop busy, without; with |
|---|---|---|---|
| `cpu-limit.yaml` | 15.5, 23.9 and 16.9, 20.7 | 13.6, 17.8 and 8.4, 11.9 | 68%, 70%; 65%, 61% |
| `hollowmere-modelled.yaml` | 14.1, 16.3 and 13.0, 14.8 | 13.8, 25.1 and 12.5, 18.3 | 57%, 50%; 49%, 44% |

The 8.4 looked like a breakthrough, and was the host changing state: the next run without huge pages had 10.2. They save 5 to 8% of the CPU on modelled disks, but the first three seconds under load had a p99 of 27 ms to over 1 s,
against 12 to 19, and the worst tenant lost. Not kept.

## Fourth pass: the scheduler

On the real disk at 300,000/s, a payment's mean time was 1.3 ms until its proposal, 4.2 to 4.6 ms until its commit, of which a flush took 1.5 to 2.0, and about 2 ms in the generator, the SDK and gRPC.
A node made 8,000 to 10,000 context switches a second. Its threads waited for a processor a sixth as long as they ran on a quiet host, and half as long at 15% steal time.

The host drifts by more than most changes gain. e845133 can therefore switch a setting in each second of one run, on all nodes at once. "Rotated" rows give the median p50 and the geometric mean of the p99 of those seconds.

| Change, on a shortened `hollowmere.yaml` | Method | Without: p50, p99 | With | Kept |
|---|---|---|---|---|
| 1 flush at a time unless the disk is slow; 2 | Rotated, real disk, 240,000/s | 7.8, 20.3 | 7.9, 18.9; 8.2, 20.5 | no |
| The loop writes peer frames of up to 4 KiB itself; up to 256 KiB | Rotated, tmpfs | 6.8, 13.1 | 6.8, 13.6; 6.9, 14.5 | no |
| 1.2 ms between proposals | The same run | 6.8, 13.1 | 6.4, 15.8 | no |
| A goroutine sleeps in its scheduler slot, so that `sysmon` backs off | Rotated, tmpfs | 6.6, 12.9 | 6.4, 12.0 | no |
| + a timer slack of 1 µs | The same run | | 6.3, 12.5 | no |
| The sleeping goroutine, at 15% steal time | Separate runs, tmpfs | 8.0, 18.8 and 7.9, 19.2 | 7.4, 16.3 | no |
| + writes and syncs release their slot (e88d3d5), at 1% steal time | The same | 5.9, 9.7 | 5.8, 9.4 and 6.1, 10.0 | no |
| + `SCHED_BATCH`; a time slice of 200 µs | The same | | 5.9, 9.6; 6.1, 9.7 | no |

The sleeping goroutine cut `sysmon` from 1,500 to 150 wake-ups a second, and looked like a gain of 2.7 ms. On `hollowmere-modelled.yaml`, three alternating runs gave a p99 of 18.8, 17.2 and 18.7 ms without it,
17.9, 18.2 and 18.4 with it, and 17.2, 18.8 and 18.3 with the released slots too. That does not pay for depending on the runtime's internals in the fsync path.

## Not tried

A second event loop per node, an index by dense IDs instead of Go maps (10% of the loop), applying a follower's entries only when its loop is idle (about a fifth of the loop), and pooled frame buffers.
