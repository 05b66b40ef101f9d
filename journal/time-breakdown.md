# Where the time of the main job goes

## Question

On one host, twelve nodes share 32 cores, one disk and loopback, so a run shows neither a network's part of a payment's latency nor a machine that is slower than the others.
Only separate machines can answer:

1. At the full size, how far are the typical payment and the slowest 1% from what the hardware needs, and in which phase?
2. Are the machines computing, sending, on disk or waiting?
3. Why do [earlier runs](separate-machines.md) refuse payments, and copy snapshots to healthy followers?
4. With TLS, a client for each tenant and a tail, where does the time go before and after the work on catch-up and admission, and does the cluster return to three replicas after faults at its full rate?
5. Where do `dense`, `peak` and `cpu-overload` spend their processors and their slowest 1%, on 32 cores that run nothing else? That needs one machine.
6. With the throttle for background work, and urgent pages sent at once, do those faults refuse payments or stop groups, also on links with jitter?

The smallest cluster for that has 12 nodes, four generators for the payments and two for their neighbors. The third question needs three nodes and two generators, and the fourth six generators for the payments.

## Method

Eighteen separate virtual machines with 8 AMD EPYC vCPUs each. Their hosts are shared, and their speeds differ by up to a factor of two. The network is a user-space tunnel on the machines' own cores, with an MTU of 60,000.
`scripts/benchmark-machines` ran `workloads/main-job.yaml`: 12 nodes in 3 zones, 64 groups, 2,700 payers at 300,000/s, 200 importers and 100 floods, with zone b's fsyncs at 150 ms, without TLS or an archive.
Eight periods of 10 s with the neighbors alternate with eight without. A second run of 70 s had only the payers, and the slow zone from 48 s on. Each is one run.

The [phases](../docs/benchmarking.md#phases) come from traces of one payment in 128. *Typical* is the mean from the 45th to the 55th percentile. Refused payments have no phases, and are not in the slowest 1%.
The machines' time comes from the kernel's counters, once a second. Each machine also sent 100 UDP pings a second to the nodes.

## First table: 646f79ef, one shard

The machines carry the payments alone: none was refused after the warmup of the second run. With neighbors, **1,060,805 of 55.8 million were refused**: 66% beside them, 15% in the next 2 s, and 19% in the periods without them.

### The limit

| Measured on these machines, ms | p50 | p99 |
|---|---|---|
| A direct write of 64 KiB and its `fdatasync`, idle; the range over machines | 0.17 to 0.25 | 0.31 to 1.08 |
| A UDP round trip between two nodes that exchange no entries. Its minimum is 1.5, and its p10 2.1 | 3.2 | 17 |
| The same between the two fast nodes of a triple, during the main job | 5.5 to 8.7 | 42 to 99 |
| **The least time:** one round trip to the leader, one to a follower, at that p10, and one flush | **4.4** | |
| The same with the round trips of a loaded tunnel, 3.2 ms each | 6.6 | About 20 |
| A program that only replicates and fsyncs, at 300,000/s without a slow zone; the range over generators | 6.9 to 15.1 | 22 to 64 |

With a slow zone, that program's p50 was 9.1 to 18.8. It left over 1% unanswered when it ended, so it has no p99.

### A payment's phases

Each cell has the typical payment and the slowest 1%, in ms.

| Phase | Payers only | Payers and a slow zone | Main job, between the neighbors' periods | Main job, beside the neighbors |
|---|---|---|---|---|
| The generator is late | 0.2; 2.4 | 0.2; 0.2 | 0.2; 0.2 | 0.2; 0.3 |
| Client queue | 0.8; 16 | 0.8; 52 | 0.8; **4,900** | 0.9; **5,107** |
| Network, both ways | 7.5; **71** | 5.3; 9.8 | 6.9; 12 | 8.5; 13 |
| Request path: decoding and the key's check | 0.05; 0.3 | 0.05; 0.2 | 0.08; 0.5 | 0.11; 0.4 |
| Wait for the loop | 0.1; 1.5 | 0.1; 0.7 | 0.2; 1.2 | 0.5; 1.0 |
| Admission, with the wait for a round | 0.6; 11 | 0.6; 48 | 0.7; 74 | 1.1; 117 |
| Replication, both ways | 4.7; 45 | 5.7; **73** | 9.2; 53 | **18.7**; 44 |
| The follower's flush | 1.0; 1.2 | 1.2; 40 | 1.9; 5.7 | 3.2; 6.3 |
| The leader's flush, beyond those two | 0.00; 0.2 | 0.00; 0.04 | 0.01; 0.00 | 0.01; 0.05 |
| Apply | 0.01; 0.04 | 0.01; 0.07 | 0.02; 0.06 | 0.04; 0.06 |
| Answer | 0.1; 0.7 | 0.1; 0.4 | 0.2; 0.4 | 0.2; 0.5 |
| **Total** | **15.0; 148** | **14.2; 224** | **20.2; 5,047** | **33.6; 5,289** |
| The typical payment over the least time | 3.4 | 3.2 | 4.6 | 7.6 |
| The p99 of the stored payments | 100 | 156 | 4,509 | 4,831 |

The floods stored 136 MB/s. The imports stored 35 of their 100 MB/s, and took 7 s each.

### The spread over machines

Each leader's own percentile, as the median, the 90th percentile and the last of the leaders, in ms. With a slow zone, eight nodes lead, so the last two are the same machine.

| | Payers only: p50 | p99 | Main job: p50 | p99 |
|---|---|---|---|---|
| Client queue | 0.7, 0.7, 0.7 | 3.0, 18, 50 | 0.8, 1.0, 1.0 | 4,168, 4,988, 4,988 |
| Network | 7.2, 10, 13 | 59, 70, 73 | 6.4, 8.1, 8.1 | 44, 64, 64 |
| Wait for the loop | 0.0, 0.0, 0.1 | 0.8, 6.1, 6.6 | 0.1, 0.2, 0.2 | 5.5, 12, 12 |
| Admission | 0.6, 0.7, 0.8 | 1.6, 13, 39 | 0.7, 0.8, 0.8 | 220, 547, 547 |
| Replication | 4.5, 6.9, 10 | 12, 84, 133 | 14, 16, 16 | 150, 212, 212 |
| The follower's flush | 0.8, 1.2, 1.5 | 2.7, 4.4, 13 | 1.8, 2.8, 2.8 | 25, 170, 170 |
| **Total** | 14.7, 20, 28 | 76, 154, 208 | 32, 35, 35 | 4,289, 5,128, 5,128 |

### The machines' time

Percent of a machine's eight processors during the main job, as the range over machines.

| | Eight leading nodes | Four slow nodes | Four generators of payments |
|---|---|---|---|
| Computing: the program in user mode | 16 to 20 | 4 to 6 | 17 to 21 |
| The program's system calls: sockets, the disk and wake-ups | 9 to 10 | 2 to 3 | 11 to 15 |
| Sending: the tunnel and interrupts, with all other processes | 16 to 19 | 6 to 8 | 9 to 12 |
| Steal time | 5 to 25 | 4 to 14 | 1 to 24 |
| Waiting: idle | 35 to 51 | 72 to 84 | 35 to 57 |
| Beside those: threads that wait for a processor | 12 to 19 | 0.3 to 0.5 | 8 to 14 |
| Beside those: the time for which the disk is busy | 36 to 47 | 8 to 12 | |
| Sent or received, whichever is more, MB/s | 104 to 122 | 67 to 98 | 82 to 89 |

No resource is full. The nodes wait for round trips: those are about 80% of a typical payment, the disk 7 to 10%, and the work and queues of the SDK and the nodes 8 to 12%.
Each round trip passes the tunnel's threads four times, and those wait for processors like all others.

### Why the slowest were slowest

| Run | The largest phase of the slowest 1% | Cause |
|---|---|---|
| Payers only | Network in 49%, replication in 36%, the client or admission in 15% | **Slower machines.** One triple led 61% of them. One of its nodes had 36% steal time, and one generator, with 14%, sent 46% of them |
| Payers and a slow zone | Replication in 38%, the follower's flush in 21%, the client or admission in 41% | **Stalls of the one fast link.** Pings on it take over 50 ms in 0.5 to 2.5% of the time of the main job, and a commit then waits for it or for the slow disk. **Admission then doubles the stall:** it holds the backlog for as long again, and had 29% of these payments beyond their share |
| Main job | The client's queue in all | **Waiting for admission, on idle machines.** See below |

One episode, in the triple of nodes 1 to 3:

1. At 85 s the link stalls for 200 ms. Admission holds the backlog for up to 620 ms, and the busiest payers fall behind their shares.
2. They now depend on the window for work beyond the shares. The stall and one slow flush cut that from 362 to 17 KB, which carries 2 MB/s at this round trip.
3. The window needs 10 s to grow back. The triple stores 60,000 of its 80,000 payments a second, and up to 44% of them are beyond their share.
4. The SDK's windows shrink, its queues reach 5 s, and it refuses. The triple recovers at 103 s.

So the next change belongs in admission, not in the engine: a backlog that a stall has caused must drain at the rate that the path carries.
The second is the neighbors' queue in the links, which doubles the time of replication while the disks are half idle.

## Second table

Five shards, and the changes of admission up to [the shards' least rates](separate-machines.md#shards-let-floods-raise-their-own-limits). These were other machines, and noisier: the first table's leading nodes had 5 to 25% steal time, and these up to 66%.
**So the two tables do not compare builds.** A flush took 0.09 to 0.22 ms, and the least round trip 1.1 to 1.5, about as before, so the ratios use the same least time of 4.4 ms. Each column is one run, and both failed their paired limit.

- **The main job,** as in the first table, on 7cfb2b5f. Two of its four triples had a node with 58 and 66% steal time beside the slow zone, and stored less than they were offered. The table shows the two kinds apart.
- **Production:** `workloads/main-job-production.yaml` on 20603ad7, for 622 s. It has TLS, 2,700 clients with a token each on six generators, a tail of all payers, and unlimited retention but for the floods.
  The archive was SeaweedFS on eleven small machines, behind a loopback gateway on each node. A node had 24 GB free. A ramp of the payers alone had refusals from 160,000/s and a p99 near 1 s from 130,000/s, so **the rate was 120,000/s, not 300,000**.
  After that ramp, the machines with the least steal time became the leading nodes.

| Phase: typical; slowest 1%, in ms | Main job, two healthy triples: between | Beside | Two starved triples: beside | Production: between | Beside |
|---|---|---|---|---|---|
| The generator is late | 0.3; 0.4 | 0.3; 0.2 | 0.3; 0.3 | 1.0; 63 | 1.6; 8.4 |
| Client queue | 0.9; **2,717** | 1.0; **3,414** | 75; **7,310** | 0.3; **2,207** | 0.8; **3,766** |
| Network, both ways | 7.1; 15 | 9.8; 11 | 30; 11 | 14; 516 | 22; 116 |
| Request path | 0.1; 0.2 | 0.1; 0.2 | 0.4; 0.3 | 0.4; 0.4 | 0.5; 0.5 |
| Wait for the loop | 0.1; 0.4 | 0.4; 0.3 | 1.6; 0.3 | 0.4; 1.0 | 1.2; 0.9 |
| Admission | 0.6; 57 | 1.8; 44 | 66; 220 | 0.9; 15 | 2.0; 21 |
| Replication, both ways | 7.6; 44 | **34**; 39 | **152**; 77 | 16; 38 | **54**; 52 |
| The follower's flush | 1.7; 7.5 | 2.9; 6.8 | 19; 68 | 4.0; 8.7 | 7.1; 9.0 |
| The leader's flush, beyond those | 0.01; 0.00 | 0.04; 0.01 | 0.04; 0.00 | 0.1; 0.04 | 0.2; 0.4 |
| Apply | 0.02; 0.1 | 0.05; 0.1 | 0.1; 0.1 | 0.06; 0.2 | 0.1; 0.2 |
| Answer | 0.3; 0.6 | 0.5; 0.7 | 2.2; 0.7 | 0.6; 1.3 | 1.0; 1.7 |
| **Total** | **18.7; 2,843** | **51; 3,516** | **346; 7,688** | **38; 2,850** | **90; 3,976** |
| The typical payment over the least time | 4.3 | 12 | 79 | 8.7 | 20 |
| The p99 of the stored payments | 1,879 | 2,368 | 7,023 | 966 | 2,693 |

| | Main job | Production |
|---|---|---|
| Payments refused | **8,232,899 of 55.8 million.** About 26,000 of them in the healthy triples | **3,015,198 of 69.9 million:** 2,930,147 `DISK_FULL`, 77,034 `THROTTLED`, 8,017 `UNAVAILABLE`. 10,016 were unknown, after lost connections |
| Floods; imports, MB/s | 176; 8.6 | 252; 15.6 |
| Each leader's p50: the median and the last of eight | 199, 1,358 | 72, 93 |
| Each leader's p99 | 5,234, 7,770 | 1,303, 4,952 |
| Leading nodes, percent: computing; system calls; sending | 8 to 23; 6 to 10; 5 to 19 | 18 to 26; 8 to 14; 17 to 23 |
| Steal time; idle | 2 to 66; 16 to 55 | 2 to 23; 24 to 51 |
| Threads that wait for a processor; the disk is busy | 7 to 25; 43 to 63 | 10 to 65; 36 to 67 |
| Packets a second of a leading node | 12,000 to 33,000 | 32,000 to 49,000 |
| Verification | No wrong answer | No wrong answer among the payments and their tail. That of the neighbors **did not finish**: a read of an import timed out |

### Why the slowest were slowest

| Run | Cause |
|---|---|
| Main job, starved triples | **Slower machines.** Each commit needed a node with 58 or 66% steal time. That is a second slow replica, beyond the promise |
| Main job, healthy triples | **Waiting for admission,** as before: 71 to 76% of the slowest were beyond their share. But these triples refused a twentieth as many for each triple as the first table's |
| Production | **Slower generators.** The one with 47% steal time sent 69% of the slowest 1%, and the five busiest payers 78%. Only 15% were beyond their share. They waited in the SDK, behind round trips of hundreds of ms. Whether its windows or its connections held them was not traced |

### The disks fill

From 365 s on, production refused payments as `DISK_FULL`. The archive's lag passed 2 minutes on four of eight leaders within 300 s, and reached 540 s. No upload that was sampled had failed.
Those leaders uploaded as little as 5 MB/s, while others reached 29. Where it was examined, the WAL held 12 to 16 GB for 1.3 to 2.6 GB of unsorted records. The floods stored 252 MB/s throughout. [The bug's file](bugs/floods-starve-archive-and-sorting.md) has what is known.

## Third table: the release, on one host

[The final runs](final-runs.md) of 5fff841c and 22e7ebd0, on 32 vCPUs and loopback, with under 1% steal time. Each column is the first of three runs.
The first two have 12 nodes, 300,000 payments a second, 450 MB/s of imports and a slow zone, without floods. All nodes share one machine, so there is no spread over machines.

| Phase: typical; slowest 1%, in ms | The main job on tmpfs | `hollowmere-modelled` | `production --tls` | `dense --tls` | `peak` |
|---|---|---|---|---|---|
| The generator is late | 0.16; 0.3 | 0.16; 0.3 | 0.14; 0.2 | 0.23; 0.4 | 0.24; 0.2 |
| Client queue | 0.78; 1 | 0.78; 1.1 | 0.13; 0.4 | 0.20; 0.3 | 2.00; 113 |
| Network, both ways | 0.53; 1.5 | 0.58; 1.1 | 0.48; 1.9 | 1.19; 5 | 3.90; 15.9 |
| Decoding | 0.04; 0.1 | 0.06; 0.1 | 0.08; 0.2 | 0.17; 0.7 | 0.14; 0.2 |
| Wait for the loop | 0.06; 0.3 | 0.07; 0.3 | 0.07; 0.5 | 0.20; 3.1 | 1.42; 16.6 |
| The key's check | 0.02; 0 | 0.02; 0.1 | 0.01; 0.2 | 0.01; 0.1 | 0.16; 0.3 |
| Admission | 0.56; 0.8 | 0.59; 0.9 | 0.49; 1.2 | 0.72; 5 | 2.11; 37.8 |
| Replication, both ways | 1.14; 4.7 | 2.38; 4.1 | 2.43; 5.4 | 2.72; 12.1 | 12.43; 33.9 |
| The follower's flush | 0.37; 1.3 | 3.25; 7 | 3.01; 5.6 | 0.64; 2.5 | 5.23; 5.1 |
| The leader's flush, beyond those | 0.00; 0 | 0.03; 0.2 | 0.02; 0.2 | 0.02; 0.2 | 0.20; 1 |
| Apply | 0.01; 0 | 0.01; 0 | 0.02; 0 | 0.01; 0.1 | 0.08; 0.2 |
| Answer | 0.21; 0.5 | 0.23; 0.4 | 0.36; 0.7 | 0.54; 1.6 | 2.54; 5.4 |
| **Total** | **3.9; 10.5** | **8.2; 15.6** | **7.2; 16.5** | **6.6; 31.1** | **30.4; 229.6** |
| Busy cores of the nodes; of the generator | 18; 6 | 18; 6 | 11; 6 | 15; 11 | 18; 9 |

The limit of the first column is the program that only replicates and fsyncs, on the same machine: a p50 of 0.9 ms and a p99 of 3.7. The release has 3.9 and 9.2, which is 4.3 and 2.5 times that.
The client's queue and admission, which include the waits for the next batch and round, are a third of its typical payment. Replication, with both nodes' queues, is nearly half of the slowest 1%.
The two modelled columns need at least 2 ms, for a round trip of 1 ms between zones and a flush of 1 ms. Their largest phase is the follower's flush, on a disk that the payments share with imports.

## Fourth table: with TLS and a client for each tenant, at 795034bf

`workloads/main-job-tls.yaml` on 12 nodes and 8 generators of 8 vCPUs: 300,000 payments a second from 2,700 clients, a tail of all of them, 67 MB/s of imports and a slow zone. It is one run, with 40 scored seconds.
The program that only replicates and fsyncs ran for 20 s directly before and after it. Five of the eight leading nodes had 12 to 25% steal time, and three of the six generators 28 to 45%.

| The limit, ms | p50 | p99 |
|---|---|---|
| Two idle round trips of 3 ms and a flush | 6.2 | |
| That program before the run; the range over generators | 6.7 to 33 | 39 to 111 |
| After the run, with a slow zone | 7.8 to 22 | 973 to 991 |
| **The stored payments** | **169** | **5,322** |

| Phase, ms | Typical | Slowest 1% |
|---|---|---|
| The generator is late | 3.0 | 17 |
| The SDK's queue | 7.0 | **5,229** |
| The way to the leader and back | **39** | 136 |
| Decoding, the wait for the loop and the key's check | 2.0 | 2.1 |
| Admission, with the wait for a round | 6.9 | 178 |
| Replication, both ways | **78** | 91 |
| The follower's flush | **33** | 41 |
| The leader's flush, beyond those | 0.3 | 0.2 |
| Apply and answer | 1.3 | 1.6 |

| Over the eight leaders: median; last, which is also the 90th percentile | |
|---|---|
| p50, ms | 222; 1,170 |
| p99, ms | 5,288; 6,130 |

| Percent of a machine's processors | Leading nodes | Slow nodes | Generators |
|---|---|---|---|
| Computing | 21 to 29 | 5 to 8 | 19 to 23 |
| The program's system calls | 10 to 15 | 3 to 4 | 12 to 16 |
| Sending: the tunnel and interrupts | 17 to 25 | 7 to 12 | 8 to 13 |
| Steal time | 0 to 25 | 0 to 30 | 0 to 45 |
| Idle | 20 to 35 | 48 to 85 | 13 to 54 |
| Beside those: threads that wait for a processor | 40 to 51 | 0 to 3 | 7 to 32 |
| Beside those: the disk is busy | 77 to 86 | 12 to 46 | |

7.1% of the payments were refused, the tail received 172,000 of 276,000 records a second, and the imports stored 13 MB/s. No answer was wrong.

**Why the slowest were slowest.** They waited for others. 62% were beyond their share although nobody flooded, and 69% were in the one triple in which both fast nodes had steal time.
Three feedbacks turned the machines' noise into a collapse:

1. **Admission blamed the payers.** Payers alone on the same machines had 503,626 refusals, and none with `--admission none`, whose p99 was 885 ms.
2. **The tail left the cache,** because [commits of over 100 ms ended its subscriptions](bugs/tail-falls-behind-slow-commits.md). The nodes then read 794 MB/s, in 30,000 reads a second.
3. **Followers fell hundreds of MB behind without a fault,** and copied 23 snapshots. Their reads are a part of that rate.

A run with faults at that rate, without TLS and the tail, verified every answer. A zone that was cut off for 12 s gained only 20 to 35 MB/s at each node. When another zone lost power 26 s later, groups committed nothing for 9.2 s.
Payments were refused until 44 s after that zone's return: 874,000 in all.

## Fifth table: after the work on catch-up, admission and tails

The same workload ran on two more sets of machines. On the second, 95ac7714 and 795034bf ran directly after each other, so **only those two columns compare builds**, with one run each.
One of its generators had 20 to 25% steal time and pings of up to 2 s. The third set had under 2% steal time, because a machine with 20% was replaced before the run.

| | Second set: 795034bf | 95ac7714 | Third set: 850983e4 |
|---|---|---|---|
| The limit: the program that only replicates and fsyncs, with a slow zone. p50; p99 at the median generator | 9.0; 67 | 9.0; 67 | 5.0; 9.3 |
| **The stored payments' p50; p99, ms** | 50; 4,998 | 38; 4,916 | **21; 144** |
| Over the limit | 5.6; 75 | 4.2; 73 | 4.2; 15 |
| Refused; unknown, of 12 million | 284,137; 8,326 | 179,927; 53,011 | 0; 0 |
| Refused at one healthy generator | 71,622 | 520 | 0 |
| Each leader's p50: the median and the last of eight | 47, 206 | 41, 112 | 22, 27 |
| Each leader's p99 | 3,065, 6,248 | 4,248, 6,540 | 139, 178 |
| The tail's records a second; its p99 in ms | 179,000; 10,945 | 265,000; 3,588 | All; 132 |
| Imports, of 67 MB/s | 55 | 55 | 61 |
| Disk reads, MB/s; snapshots | 464; 10 | 151; 14 | 38; 0 |
| CPU for each write, µs | 100 | 85 | 70 |

| Phase: typical; slowest 1%, in ms | 795034bf | 95ac7714 | 850983e4 |
|---|---|---|---|
| The generator is late | 0.4; 4.5 | 0.2; 92 | 0.1; 0.1 |
| The SDK's queue | 0.6; **5,190** | 0.3; **5,066** | 0.2; 0.7 |
| The way to the leader and back | 16; 156 | 13; 882 | 7.6; 46 |
| Decoding, the wait for the loop and the key's check | 0.8; 1.3 | 0.5; 1.4 | 0.2; 1.2 |
| Admission, with the wait for a round | 1.2; 81 | 0.7; 16 | 0.6; 12 |
| Replication, both ways | 25; 60 | 19; 60 | 10.1; **98** |
| The follower's flush | 5.3; 21 | 3.7; 21 | 2.1; 35 |
| The leader's flush, beyond those | 0.05; 0.01 | 0.04; 0.03 | 0.02; 0.15 |
| Apply and answer | 0.8; 1.8 | 0.5; 1.5 | 0.3; 0.7 |

| Percent of a machine's processors, at 850983e4 | Leading nodes | Slow nodes | Generators |
|---|---|---|---|
| Computing | 15 to 26 | 5 to 6 | 18 to 24 |
| The program's system calls | 8 to 11 | 2 | 14 to 17 |
| Sending: the tunnel and interrupts | 23 to 31 | 7 | 13 to 19 |
| Idle | 33 to 54 | 84 to 86 | 38 to 53 |
| Beside those: threads that wait for a processor | 6 to 22 | 0.3 | 10 to 22 |
| Beside those: the disk is busy | 53 to 64 | 11 to 14 | |

**Why the slowest were slowest.** At 95ac7714, all of the slowest 1% came from the one slow generator. At 850983e4 they are spread over all generators, and 96% were within their share.
They waited for the link between the two fast nodes of a triple, in episodes of under a second that hit both of its leaders at once. A fifth then committed through the slow zone.

### Payers alone, and floods

Without TLS or a tail, from SDK clients that batch. One run each; p50 and p99 in ms.

| Load | First set: 795034bf | Second set: 95ac7714 | Third set: 850983e4 |
|---|---|---|---|
| Payers alone, with a slow zone for 25 of 45 s | 29; 503,626 refused | 15.9, 219; none refused | Between the floods' periods: a p99 of 16 to 51 |
| The same with `--admission none` | 32, 885; none refused | 15.6, 202; none refused | Not run |
| `main-job.yaml`: beside floods and imports | 103; 3,931,705 refused in 4 pairs | 25, 4,522; 99,500 refused in 4 pairs | 12.4, 119; none refused in 8 pairs |
| Its floods; imports, MB/s | 115; 8.8 | 81; 28 | 212; 65 |

The last run misses the paired limit. Its median pair has 138 ms beside the neighbors and 40 without, and 7.8% of the payments take over 20 ms, against 1.5%.

### Faults at that rate

300,000 payments a second and 67 MB/s of imports, without TLS, for 160 s. A node loses power for 5 s. A zone is then cut off for 12 s, and 26 s after that another loses power for 8 s. Every run verified every answer.
The clients do not retry, so the appends in flight at a lost leader end unknown, and were resolved afterwards.

| | First set: 795034bf | Second set: ded06d1b | Third set: 850983e4 |
|---|---|---|---|
| The zone's catch-up after the partition, s | Over 26 | Over 26 | 4 to 8 |
| Longest outage, ms | 9,248 | 11,724 | **239** |
| Refused; unknown, of 42 million | 873,518; 97,708 | 747,675; 87,330 | **0**; 46,041 |
| Snapshots | 34 | 65 | 0 |
| p50; p99 of the whole run, ms | 32; infinite | 17; infinite | 7.4; 19.2 |

**The third set was the quietest, so its gain cannot be divided between the machines and the build.** ded06d1b had only the first of two changes for [links with jitter](bugs/catch-up-stalls-on-links-with-jitter.md).
The final build has not run these faults on noisy machines, nor an earlier one on quiet ones.

## What stands in the way

1. **Packets in the tunnel.** The two round trips are 84% of a typical payment. With a client for each tenant, a leader handles 80,000 to 95,000 packets a second, and a ping's median rises from 2 to between 4 and 9 ms.
   The program of the limit batches, and has no tail or TLS. With batching clients and no slow zone, the typical payment is 7.4 ms.
2. **Stalls of the one fast link.** The slowest 1% spend about 100 ms in replication, while a ping's p99 is 9 to 12 ms beside floods, and 19 to 36 with TLS. The same episodes exist without floods, but less often.
   A plain TCP connection [stalls alike](link-stalls.md) between some of these machines.
3. **Machines with steal time.** From about 15% on both fast nodes of a triple, it stores less than it is offered, and its busiest payers are refused.
4. **Urgent catch-ups on such machines** ran at 15 to 25 MB/s. [The fix for snapshots](bugs/snapshot-waits-for-round-trips.md) has not run on them.
