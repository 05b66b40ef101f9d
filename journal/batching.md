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

## Not tried

A second event loop per node, prefetching the key and offset indexes for a whole entry, and pooling frame buffers. The first two address the loop's 64% utilization, which each append meets four times.

## A stall at 45 s and 75 s

Full-length runs of `imports.yaml` on the real disk had one window with a p99 of 48 to 89 ms, and their longest outage, at 45 s or 75 to 78 s. The shortened runs used for tuning never got that far.
Those are the times at which the WAL's 30 s timer removed unused spare segments, on all nodes at once, and this filesystem discards freed blocks synchronously. A busy WAL now keeps its spares, and removes
any beyond 32 one at a time.
