# The cost of an append at 250,000 and 1,000,000 a second

This continues [polled-streams.md](polled-streams.md) and [peak-tail.md](peak-tail.md). A model made the measurements.

## Problem

`dense.yaml --tls` took 61 to 63 µs for each append against a limit of 15, at a p99 of 24 to 38 ms. `peak.yaml --node-cores 7` took 18 µs against 3.7, at 48 ms or more.
**Both still miss their limits of processor time, and no whole run has passed.** In its undisturbed seconds `dense` now has a p99 of 14 to 19 ms, at 57 µs.

## Method

- *32 cores* are two virtual machines with 64 GiB that ran nothing else. The first ran 795034bf, and the second the changes up to 7d085db8. Each configuration is **one run** of 18 to 22 s, with phase traces. Four had `perf record -g` for 6 s.
- *6 cores* are a part of a busy machine with up to 25% steal time. Its latencies mean nothing, so a change's gain is that of the functions that it touches, in alternating runs.

The fixes between d8d531df and 795034bf cost nothing measurable. With both builds at once on 6 cores, `peak` took 31.4 and 30.0 µs before, and 30.6 and 31.1 after. `dense` took 153.5 and 149.6, and 155.7 and 148.0.

## Memory that the host takes back

On both machines with 32 cores, most runs had some good seconds and then a p99 of 60 to 700 ms, without steal time. In one profile, from one instant on, the sort went from 1.3 to 6 cores, and page faults took up to 7 more.
All of that was the kernel's clearing of new pages. The machine of the 6 cores shows why touching memory first no longer helps:

| 1,500 MiB of huge pages are touched | Faults of over 2 ms, of 750 |
|---|---|
| First | 543 |
| At once after they were freed | 1 |
| 5 s later | 398 |
| 20 s later | 585 |

`dense` adds 0.9 GB of tmpfs a second, which at 8 ms for 2 MiB is 3.6 cores. So the tables below use only seconds without such an episode, **which were selected afterwards by their latency.**
No run of `peak` on those machines lasted: after such a stall the SDK collapsed, for a cause of its own.

## Where the time goes

`dense` on 32 cores, in µs for each append. Before is 6 s of 795034bf, with 11 Go processors and 7 shards for each node. After is 0.75 s, with 8 and 3. The machines differ.

| Work | Before | After | Limit | What remains |
|---|---|---|---|---|
| Reading sockets: kernel, TLS | 4.6, 2.4 | 4.0, 1.8 | 7.6 for both directions | Half of a read is the TCP acknowledgment that it sends |
| Writing results: kernel, other | 7.2, 2.9 | 7.9, 2.4 | | On loopback, the kernel's part includes the client's receipt |
| Decoding, admission, key filters | 6.2 | 4.4 | | |
| Event loops | 11.5 | 11.3 | 1.0 | |
| Peer links | 7.5 | 7.6 | 1.5 | AES-GCM at 3 GB/s has 1.5 |
| WAL | 2.5 | 2.4 | 1.7 | |
| Sort and offset index | 6.0 | 5.9 | 2.3 | New pages of tmpfs |
| Key index jobs | 1.8 | 0 | | The short profile has none; a longer one would |
| Tail | 4.5 | 4.2 | 0.8 | Seven copies |
| Collector, with stack copies | 1.4 | 0 | | Its write barriers had 0.7 more, in the other rows |
| Scheduler, other | 4.4 | 4.9 | | 1.3 is the sleep of a thread before it steals a goroutine that was just woken |
| **Sum** | **62.9** | **56.8** | **15** | With key index jobs, about 58.5 |
| **Generator** | **41.6** | **41.7** | 8 | The kernel's socket calls have 15. Probably, shorter latency made its batches smaller |

Latency in ms of the traced appends, in the undisturbed seconds:

| Build | Processors, shards | Seconds | p50 | p99 | p99.8 |
|---|---|---|---|---|---|
| 795034bf, `GOGC=3000` | 11, 7 | 8 | 9.7 | 26.5 | 33.9 |
| 795034bf, time slices of 0.4 ms | 11, 7 | 6 | 8.6 | 22.9 | 28.8 |
| 795034bf | 7, 3 | 10 | 6.2 | 15.1 | 19.3 |
| 7d085db8 | 11, 7 | 6 | 7.7 | 18.9 | 24.2 |
| 7d085db8 | 8, 3 | 11 | 8.2 | 19.3 | 22.9 |
| 7d085db8 | 8, 3 | 7 | 5.4 | 13.9 | 18.1 |
| 7d085db8, `peak` at 850,000/s | 7, 5 | 3.7 | 10.0 | 24.3 | 30.4 |

The worst of 2,700 tenants has about the p99.8 of all. The whole run of the fifth row had a p99 of 24.2, and 55 for its worst tenant.

## Each change alone

| Commit | Change | Measured | Without | With |
|---|---|---|---|---|
| b000b5ed | A node that uses four cores is busy, and then allocates 256 MiB for each core after the first. Nodes that share a machine never reached 60% of theirs | `dense` on 32 cores: seconds between collections, each of 140 to 190 ms of CPU; peak RSS in GiB | 1.1; 1.0 to 2.1 | 17 to 19; 2.5 to 3.5 |
| ab076af6 | Unpinned nodes leave a busy generator its cores. `dense` had 45 Go processors on 32 cores | The table above. Processors and shards were not separated | | |
| 908d8ac6 | A tail that has just sent four appends waits up to 2 ms, or for 32 KiB | 8,000 records/s in a stream on 6 cores: µs in the nodes | 11.3, 10.3, 10.8 | 8.4, 7.6, 8.5 |
| | | In the client | 10.2, 9.8, 10.0 | 8.6, 8.2, 9.4 |
| | | The tail's p50 in ms | 2.6, 2.4, 2.6 | 3.4, 5.6, 3.4 |
| 7d085db8 | A client of one tenant prefetches its whole send path, and encoders are pooled | µs of `AppendAsync` in user space | 8.7, 9.4 | 7.0, 6.8, 6.6 |
| | Polled streams prefetch their TLS keys | µs of the SDK's receiving workers in user space | 4.1, 4.5 | 3.6, 3.9, 3.8 |
| d6fe1b24, 9f48c222 and that prefetch, together | No lock in a token's check, an account in three cache lines, no map for a sole tenant, a buffer that stays with its request | 2,700 clients in a closed loop: µs of reading in user space | 9.1, 9.1, 9.1 | 7.2, 7.2, 8.1 |
| | | Of writing results | 4.2, 4.1, 4.1 | 3.1, 3.1, 3.4 |
| d6fe1b24 | The account, and tenant names that share cache lines | Batched appends in a closed loop: µs of submission; of results | 1.70, 1.74, 1.70; 1.11, 1.12, 1.07 | 1.55, 1.58, 1.50; 0.88, 0.87, 0.88 |
| | The key memtable does not read its list of logs | `State.Apply` | 1.18, 1.23, 1.18 | 1.00, 1.05, 1.05 |
| | A flush prefetches the Bloom filter | `addKeys` | 0.19, 0.16, 0.15 | 0.04, 0.07, 0.04 |
| | The loop prefetches routes, results and larger rounds | Submission, admission and answers | 2.63, 2.72, 2.61 | 2.49, 2.53, 2.41 |
| | All of those | Every function | 19.6, 19.0, 18.3 | 17.7, 17.9, 18.5 |
| | A bitmap in front of the tenant hints | `scanFrom` without its callees | 0.12, 0.27, 0.18 | 0.08, 0.09, 0.13 |

The larger heap has a price on a host that backs memory on demand: it grows for 10 to 20 s instead of 2 to 5, once.

## Not kept

| Option | Result |
|---|---|
| Time slices of 0.2 or 0.4 ms for all threads, by `sched_setattr` | On 6 saturated cores, up to 20% more CPU time. On 32 cores, one run was a little better and one was disturbed |
| Sorts, checkpoints and merges on two `SCHED_IDLE` threads | `peak` at 850,000/s had a p99 of 16 ms against 24, but for 2.7 s of one run. The run of `dense` was disturbed. A starved thread cannot regain its priority without a capability, so overload would need a second mechanism |
| Reno instead of BBR | BBR keeps a loopback link at 14 to 26 packets, and three of about 5,000 samples had over 300 KB that waited for a rate of under 40 MB/s. Bursts of 1 MB took 0.46 ms against 0.33, with the same p99.9. Whole runs did not differ beyond their noise |
| `PREFETCHW` for objects that are then written | No gain in a microbenchmark of two cores |
| Prefetching a tenant's subscriptions | No gain above the noise |
| Waking no loop for appends that must wait for a round | By the profile, 0.4 µs in `dense`. Not built |
| Comparing two closed loops at once on the same cores | Either could take two thirds of the cores, and its batches then halved its cost |

## Other paths

One caller on 6 cores of the busy machine, one run each; medians in ms. The machine made everything two to three times slower than in [request-paths.md](request-paths.md).

| Path | Append of 1 KB | Of 8 MiB | Of 65,536 × 32 B | Read of 1 KB | Of 8 MiB | Of 32 B records, MB/s |
|---|---|---|---|---|---|---|
| Go SDK | 0.7 | 85, the first use of its memory | 19 | 1.1 | 17 | 117 |
| HTTP | 0.7 | 38 | | 0.9 | 21 | |
| Python, whose reads are unary gRPC calls | 1.6 | 73 | 36 | 2.2 | 30 | 15 |
| CLI | 26 to 31 | 154 MB/s | 92 MB/s | 26 to 37 | 481 MB/s | 109 |

The CLI's start takes 18 ms of a small call, against 16 for 2c5a5ba7 and 13 for cd4b575. Python makes an object for each record in 2 µs. Neither has one dominant function, and nothing was changed.

`unary.yaml --tls --node-cores 1` saturates the nodes from 512 clients. The figures are µs for each append, alternately for 795034bf and with these changes, at a load average of about 200.

| Protocol | Before | After | Limit |
|---|---|---|---|
| SDK | 42.6, 37.6, 45.3 | 33.6, 40.6, 35.8 | 14 |
| gRPC | 66.0 | 67.2 | 16 |
| HTTP | 59.6 | 63.6 | 17 |

Unary calls gained nothing, so they fell further behind the SDK. Their profile is flat, with 13 µs in Go's scheduler, because each call has a goroutine.

## What stands in the way

- **Four system calls for each unbatched append** take about 28 of the 98 µs of `dense` and its generator, in a kernel that misses the cache on each of 5,400 sockets. Only fewer messages would lower that, and a tenant's appends are too far apart to share one.
- **The rest is flat.** In `peak`, the changes above remove about 0.9 of 18 µs. A p99 of 20 ms needs about 15, and no item that remains has over 0.3 µs, apart from copies, checksums and system calls.
- **Neither workload can be judged on a host that takes freed memory back.**

## Wrong guesses

- The slow episodes would be merges of the key index, because they came at about 8 and 16 s. Merges are paced by the appends, and took at most 0.7 cores of a node.
- Go would poll the peers' sockets too late on busy processors. With 14 processors on 7 cores, replication took as long.
