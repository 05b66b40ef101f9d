# One event loop, with the work per append moved off it

## Problem

Three nodes stopped near 200,000 writes/s with 25 of 32 cores idle. Each node's loop leads a third of the writes and applies all of them, and took about 5 µs for each write of the cluster.
600,000/s needs about 1.2 µs. A fixed 2 ms between proposals also added to every commit.

All runs below are single, 12 s long, on tmpfs and a 32-core virtual machine. Steal time was under 1% unless stated. Rows from different blocks ran on different hosts, and do not compare.

## Roofline for one 1 KB append

The machine has no performance counters, so the costs come from CPU profiles. A load that misses the core's own cache takes about 170 ns there, which is some 500 cycles.

| | Leader | Follower |
|---|---|---|
| Copies in the process | 2: request to entry, entry to WAL buffer | 1: frame to WAL buffer |
| Copies in the kernel | 3 for sockets, 1 for tmpfs | 1 and 1 |
| Checksum passes | Digest, 2 frames, WAL | Frame, WAL |
| Objects of the tenant or key that the loop touches | About 20 | About 7 |
| System calls and wake-ups | None per append. Per round about 20 for a node, at 10 to 40 µs each | |
| Loop time if every miss overlapped | About 1 µs | About 0.25 µs |
| Loop time now | About 3 µs | About 0.7 µs |

So one loop could carry about 2,000,000/s for three nodes, and carries 400,000 to 500,000. The difference is cache misses that do not overlap: an entry has 5 to 15 appends, and the payloads that pass
through the loop's core evict the tenants' state between two of their appends.

A commit on 12 nodes at 300,000/s takes 2.5 ms at the median. It crosses 12 goroutine handoffs and 4 sockets, and waits half a round in the SDK and half a round at the leader, on a host whose cores are 77% busy.

## Changes

| Commit | Change | Workload | Without | With |
|---|---|---|---|---|
| 1bbc0f6 | Pooled entries, frames and operations; ID tables and an intrusive lock table; rounds clocked by commits. Measured together | Highest rate of 3 nodes, no admission | About 300,000/s | 328,000/s |
| 1bbc0f6 | Prefetching, which stays | The same, 420,000/s offered | 251,000/s | 315,000/s |
| 1bbc0f6 | The posting goroutine runs an idle loop | 12 nodes at 300,000/s: p50, p99, CPU per write | 3.8, 7.6 ms, 61.8 µs | 3.7, 7.4 ms, 61.7 µs |
| 1bbc0f6 | Two open rounds instead of one. Not kept | The same | 3.7, 7.4 ms, 61.7 µs | 3.6, 8.0 ms, 63.2 µs |
| 1bbc0f6 | A round timeout of 4 ms instead of 1. Not kept | The same | 3.7, 7.4 ms, 61.7 µs | 3.7, 7.4 ms, 60.3 µs |
| b79284c | Key hashes and filters on the client's stream | Loop time to submit one append | 2.1 µs | 0.8 µs |
| b79284c | Huge pages for the heap; removed, see below | 3 nodes at 240,000/s: p50, p99 | 15.9 ms, 2.6% refused | 9.9, 22.5 ms |
| | | 3 nodes at 360,000/s, no admission | 29, 3,113 ms | 19.5, 73 ms |
| 2ee0f8b | A steady group bypasses the Raft library | 3 nodes at 240,000/s: p50, p99, worst tenant | 5.9, 13.3, 31.9 ms | 4.1, 10.6, 17.3 ms |
| 37399a5 | Entries are decoded and hashed where their bytes are cached | Loop time to apply one append | 0.85 µs | 0.45 µs at 21% steal time, 0.59 on a busy host |

At a3da805, with admission: 3 nodes pass at 300,000/s (p50 5.0, p99 11.6 ms) and store 328,000/s of 420,000. Without admission they store 401,000/s of 600,000.
12 nodes have 2.5 and 5.5 ms at 300,000/s, and store 1,000,000/s at 20.3 µs per write with a p99 of 43 ms, with 28.5 cores busy.

On a shortened `hollowmere-modelled.yaml`, a round timeout of 2 ms gave p50 8.8, p99 14.8 ms and 53.7 µs at 1.5% steal time. With 1 ms and a memory limit of 1 GiB it was 8.8, 16.3 ms and 59.1 µs at 7.4%.
The first release had 9.7, 17.5 ms and 56.7 µs at up to 20%. The first run on that machine, with 1 ms at up to 21%, refused a sixth of its appends: `pwrite` to tmpfs pages that the host had never backed took 40% of the CPU time.

Full-length runs of 0a0e337 on another host were worse: 273,000/s of 600,000 on 3 nodes, 858,000/s of 1,000,000 on 12, and 3.9 and 10.3 ms at 300,000/s with 7.4% steal time.
`hollowmere-modelled.yaml` missed two limits by under 1 ms. On separate machines, one pair of runs also showed 10% less CPU with the 2 ms timeout, so that value deserves three alternating runs.

## Why the steady path

A round has one entry for each of 64 groups, and the library took about 12 µs for each on each replica, mostly in allocations. A round therefore cost 0.75 ms of every loop before any append,
and a commit waits in four or five loop queues. It also made admission unstable: a smaller window gave smaller entries, not a shorter round.

| Option | Verdict |
|---|---|
| Fewer rounds | Is the 2 ms timer again |
| Withhold redundant acknowledgments from the library | Within its contract, but removes only one of about six steps. Not built |
| Replace the library | Elections, joint consensus and read rounds are the parts worth having from it. Not built |
| Do the three steady steps outside, and replay them | Built. The replay makes the library check every commit index within a tick |

## Wrong guesses

- Removing the timers would bring the median to the roofline's 0.8 ms. It went from 4.0 to 3.7. The library's cost per entry and the SDK's intervals hid each other.
- Running the loop on the posting goroutine would save a third of the CPU, as one scheduler slot once did. It saved nothing measurable under load, because the loop is seldom idle then.
- Huge pages had been rejected three times, for 4 to 8% of the CPU. Near the loop's limit that is the difference between a queue and none.
- The first profiles came from a host with a load average of 40, and showed 1.8 µs to apply an append. They ranked the costs wrongly.

## A pipeline against shards

### What the memory costs

A microbenchmark on the 32-core machine, in ns for one access at a random address:

| Range | Dependent loads | Independent loads in a tight loop | A prefetch between 220 ns of other work adds |
|---|---|---|---|
| 2 MiB | 79 | 4 | 0 |
| 16 MiB | 168 | 14 | 0 |
| 256 MiB | 446 | 23 | 258 |
| 256 MiB of huge pages | 211 | 15 | 29 |

So a prefetch that misses the TLB holds up the instructions after it.

### The pipeline

| Commit | Change | Measurement | Without | With | Kept |
|---|---|---|---|---|---|
| 6f73b83 | The heap leaves huge pages | Loop events during a step to 420,000/s | 10 ms each, without a pause for the first 0.9 s | The loop saturates: 374,000/s stored of 420,000, on a busier host | Yes |
| c429db5 | The link writers and the flush job encode entries and copy them into the WAL | Loop time in 8 s at 132,000/s | 3.34 s | 2.96 s; total CPU equal | Yes |
| efcdcb1, 4073603, a52ecc2 | Commit is split from apply, so that all groups of a frame prefetch in tight loops; key buckets are filled 64 at a time. Measured together | The same at 210,000/s of 100 bytes | 3.72 s | 3.86 s | No |
| | No prefetching on the loop, in that variant | The same at 150,000/s with rounds of 4 ms | 3.80 s with it | 4.58 s without | |
| | The loop stays on one thread and spins for 300 µs; not committed | The same at 360,000/s, one run on 32 cores | 6.97 s | 5.51 s, and 13% more total CPU | No |

Unless stated, a figure is the mean of four to eight alternating runs of three nodes on 8-core virtual machines.

Huge pages had been a wrong choice. The host backs a guest's memory at its first access, which takes about 10 ms for 2 MiB. A backlog grows the heap, so each one stopped the loop and grew further.
Small pages cost the loop more in the steady state; that was not measured alone.

The guess behind the split was that the loop waits for misses that do not overlap. Applying did fall from 1.43 to 1.05 s, but the prefetching passes took 0.43 s.
Lines that had just been prefetched still showed as misses in the profile. That is unexplained.

### Shards

77108ac runs several engines in one process, each with its own groups, indexes, WAL and ports. It shares the Go runtime and nothing else, so it bounds what real shards gain.
`three-nodes.yaml` for 12 s, with admission, alternating on 32 cores beside builds and tests:

| Design | Stored, of 600,000/s | p50, ms | p99 | Worst tenant | CPU per write, µs |
|---|---|---|---|---|---|
| Pipeline | 444,000, 415,000, 401,000 | 23, 144, 70 | Refusals | | 26, 24, 27 |
| Two shards | All, three times | 4.0, 4.4, 4.0 | 12.7, 34.8, 15.1 | 41, 93, 52 | 27, 27, 24 |

**Shards are the better design, and are not built beyond this prototype.** One loop takes about 1.8 µs for each write of the cluster, in a flat profile.
It stored all of 480,000/s without admission in one run, so the backlog of the excess probably lowers its rate too.
On an otherwise idle machine, b435240 stored all of 600,000/s at a p99 of 119 ms. Variants with rounds of at least 2 ms stored 258,000 to 364,000/s at 3 to 8% steal time,
and runs with 32 to 60% stored 83,000 to 339,000/s.

Real shards need:

- A key index and an offset index for each loop, with a migration when the number of loops changes, or a fixed number of partitions that loops divide.
- One WAL that takes appends from several loops. Reserving a position is now all that an append does there.
- A checkpoint across the loops, and one copy of the metadata, the peers' state and the continuity mark.
- A scheduler and an inbox for each loop. Schedulers already treat each other as neighbors.
