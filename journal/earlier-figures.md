# Figures before the final runs of format version 4

[docs/performance.md](../docs/performance.md) had these figures until it was rewritten from [the final runs](final-runs.md). They come from 77f9a9b, c141ecf and development builds.
The archive, the key history, the `neighbor` and `paths` programs, and the workloads that the page now omits were not measured again.

## Method

```sh
scripts/benchmark                      # Three runs of each one-host workload, in at most 90 minutes; prints the tables
scripts/benchmark -n 1 ledger refill   # A selection. -h lists the names and options
```

- All nodes and the load generator share one virtual machine with 32 AMD EPYC vCPUs, 128 GiB and one virtual disk. The disk writes about 1.4 GB/s
  over old blocks, half that on new ones, and much less for seconds at a time. The machine's host is shared, so equal runs differ widely.
- *Modelled* disks are tmpfs behind a limit for each node on bandwidth and fsync latency. *Steal time* is CPU time that the host withholds.
- Latency runs from the scheduled send time to the acknowledgment, and is infinite for a refused append. Every answer is [verified](../docs/benchmarking.md#verification).
- Unless a row says otherwise, a population has four SDK clients without TLS, and records are retained for 3 to 10 s, so none is sorted.
- A slow zone's fsyncs take 150 ms for a part of the run: 40 of the 60 scored seconds in `imports` and both `hollowmere` workloads.

The files in [workloads/](../workloads/) have each load and its limits.

## One host

Each row is one run, so a figure near its limit can fall on either side. Times are in ms. The rows come from several such machines.
Those marked ‡ are the run with the highest p99 of three with a development build of format version 4, and † likewise with c141ecf. The others are from 77f9a9b or, if marked *, earlier. Tenants above their share now get [about a fifth less](cost-of-fixes.md).

| Workload | Load | Disk | p50 | p99 | Worst tenant; window | Other results |
|---|---|---|---|---|---|---|
| `overload` | 20,000/s beside three times the disks' capacity, 3 nodes | modelled | 7.5 | 13.4 | 15.1; 15.2 | The surge stores 134,000/s; 379 MiB per node |
| `floods-together` | 10,000/s; 1,000 floods start together | modelled | 6.7 | 12.3 | 14.5; 13.7 | Floods 90,000/s |
| `reservation` | 4,000/s and a reservation beside floods | modelled | 7.4 | 12.2 | 14.3; 12.4 | The reservation is delivered |
| `flood-leader-change` | 10,000/s, floods, a leader change | modelled | 7.4 | 12.8 | 14.8; 13.6 | Floods 76,000/s |
| `flood-growing` | 10,000/s; floods grow slowly | modelled | 8.4 | 15.6 | 19.7; 21.0 | Worst second **27.3** |
| `capped-tenant` | 1,000/s beside a capped tenant with 100 clients | modelled | 3.0 | 4.6 | 4.6; **38.9** | The window in which those clients start. It was 7.6 on an earlier build |
| `imports` | 100,000/s, imports, a slow zone, 12 nodes | real | 3.1 | 7.4 | 9.2; 8.9 | Imports 163 MB/s |
| `hollowmere` | 300,000/s, imports, a slow zone | real | 4.2 | 10.9 | 17.9; 21.6 | Imports 36 MB/s; 54 µs of CPU per write |
| `flood` | 60,000/s, floods, imports, a slow zone | real | 9.8 | **124** | **688**; 266 | Floods 212,000/s |
| `single-log-import` | 4,700/s beside an unlimited import, 3 nodes, all retained | real | 5.6 | 14.2 | 15.6; 21.6 | Imports 285 MB/s |
| `ledger` | 100,000/s, imports, a slow zone; all retained, and read by tails | real | 4.9 | 18.2 | **29.3**; 24.4 | 5.9 bytes written per payload byte |
| `fresh-disk` | 150,000/s, imports, a slow zone, all retained | real | 4.8 | **76.8** | **447**; 174 | |
| `hollowmere-modelled` ‡ | 300,000/s, imports, a slow zone | modelled | 8.3 | 14.3 | 15.5; 15.2 | Imports 464 MB/s; 60 µs. The other runs had 13.8 and 14.0. c141ecf, alternately, had 14.6 and 14.1, and with up to 11.5% steal time 18.3 and a worst tenant of **20.4** |
| `flood-alternating` ‡ | 15,000/s, floods and imports, under `scripts/throttled-bench`, without settings | throttled | 3.2 | 5.4 | 6.6; 5.8 | 4.3 without the neighbors, which get 68 to 70 MB/s. The other runs had 5.4 and 5.3. c141ecf, alternately, had **68, 65, 66**, with 106 to 108 MB/s. On seven cores of a busy host a development build of format version 4 had up to 13.8, and **21.2** for the worst tenant |
| `flood-alternating` | The same with `--disk-bandwidth=125MiB --disk-iops=3000`, on an earlier build of a development build of format version 4; the worst of three runs | throttled | 3.7 | 6.9 | 8.3; 7.7 | 6.2 without the neighbors, which get 69 to 72 MB/s |
| `failover` † | 100,000/s; kill, pause, partition, loss of a zone | modelled | 7.1 | 16.9 | 45.3; 21.4 | The capacity, 135,000 to 142,000/s, returned in full. See also [later builds](bugs/capacity-lost-after-failovers.md) |
| `bursts` † | 20,000/s in bursts, imports, two slow disks in turn | tmpfs | 4.7 | 12.2 | **21.1** | The other runs' worst tenants had 16.3 and 15.9. A new machine's first runs are [worse](bugs/bursts-within-a-share-wait.md) |
| `twelve-nodes` | 300,000/s | tmpfs | **5.7** | **19.8** | 28.3; 22.0 | 20% steal time. Its limits are 2.2 and 5 |
| `peak` ‡ | 1,000,000/s on 3 nodes with `--node-cores 7`, on tmpfs and loopback | tmpfs | 15.4 | **59.1** | **73.2**; 67.6 | All stored; 17.7 µs. The other runs had **50.2** and **44.0**. c141ecf, alternately, stored 267,000, 293,000 and 376,000/s at 24 to 28 µs. On [a slower host](peak-rate.md#result), a development build of format version 4 stored only 760,000 and 809,000/s |
| `peak-slow-zone` | 600,000/s on 3 nodes, imports, a slow zone; a development build of format version 4, one run | modelled | 18.0 | **43.8** | **55.0** | All stored; 26 µs. Imports **54 MB/s** |
| `three-nodes` | 600,000/s on 3 nodes | tmpfs | 6.7 | **119** | **1,073**; 557 | All stored; 19 µs. Busy hosts stored [401,000 to 444,000/s](engine.md#shards), and once 202,000 of 300,000/s |
| `three-nodes-retained` | 400,000/s on 3 nodes, all retained | tmpfs | 6.6 | **26.0** | **56.1**; 31.1 | All stored; 30 µs |
| `million` | 1,000,000/s on 12 nodes | tmpfs | 13.8 | **54.3** | **160**; 67.6 | All stored; 22 µs |
| `many-clients` | 100,000/s from 500 clients with TLS, imports, a slow zone | modelled | 7.6 | 19.7 | **27.1**; **24.6** | Imports 104 MB/s; 115 µs |
| `tenant-tokens` | The same from 3,000 clients with a token each | modelled | 7.3 | 19.5 | **26.0**; **22.3** | Imports 100 MB/s; 120 µs |
| `production` ‡ | 75,000/s with TLS, retained and tailed; floods, imports, a slow zone | modelled | | Under 20 | **20.2** | Imports **40 MB/s** of the required 90; 3.5 GiB per node. The other runs had 42 and 48 MB/s, and one a worst tenant of **20.1**. c141ecf, alternately, had 103 to 111 MB/s, 1.6 GiB, and worst tenants of **22 to 27** |
| `dense` | 250,000/s from 2,700 clients with TLS, all retained and tailed. One run of 16 s with a development build of format version 4 | tmpfs | 8.6 | **25.6** | **48.4**; 26.2 | All stored; 64 µs with the tail |
| `tail-catch-up` * | 75,000/s, all retained; a tail resumes after 15 s | real | 3.0 | 5.9 | 6.7; 7.9 | It catches up in 1.6 s |
| `tail-catch-up-iops` | The same at 3,000 IOPS | modelled | 4.9 | 9.8 | 11.1; 12.6 | It catches up in 2.8 s |
| `cold-read` * | Reads of all tenants with a cold cache, on 8 cores | modelled | | | | 19 disk reads per 1,000 records |
| `small-reads` * | 5,000/s, a flood, large and small cold reads | modelled | 8.0 | 13.6 | 17.3; 14.0 | The small reads' p99 is 10.0 |
| `refill` | 75,000/s; a wiped node copies 5 GB | modelled | 5.2 | 19.5 | 24.6; **49.7** | Refilled in 24.4 s; 1.4% steal time. The window was 11.7 on an earlier build |
| `steady-state` | 60,000/s for 13 minutes on one node, all retained, with a tail | real | 2.2 | 10.4 | 11.1; **40.4** | 2.3 bytes written and 0.07 read per payload byte |

### Causes of the misses

| Workload | Cause |
|---|---|
| `three-nodes`, `three-nodes-retained` | One event loop per node, which is saturated near these rates. Beyond its limit, more demand lowers goodput ([journal](engine.md)) |
| `million`, `twelve-nodes` | The nodes and the generator use 24 to 29 of the host's 32 vCPUs |
| `many-clients`, `tenant-tokens` | Clients that cannot batch cost four times the CPU per write. The tail is in the nodes' garbage collections ([journal](commit-latency.md#many-clients)) |
| `dense` | The nodes and the generator use 27 of the host's 32 vCPUs ([journal](polled-streams.md#what-stands-in-the-way)) |
| `fresh-disk`, `ledger`, `flood` | Stalls of the shared device. Sorting writes each retained byte twice, which may bring them sooner, and floods give way too late |
| The others | Not known |

A second machine's disk falls to 280 to 500 MB/s after about 7 GB. There `hollowmere` and `fresh-disk` had **23% and 21% refused**, and replication with fsync alone fails too ([journal](shared-device.md)).
On another slow disk, c141ecf had a p99 of **258 to 473** with 66 to 135 refused payments in `imports`, **483** in `flood`, and **1,327** with 121,230 refused payments in `slow-disk`.

## Faults on separate machines

These faults ran on 12 such machines before release 77f9a9b, three times each. [The journal](separate-machines.md#figures-of-earlier-releases) has the other runs of that time.

| Event at 200,000/s, with retries | Longest outage, ms | Refused | Unknown |
|---|---|---|---|
| A machine loses power for 4 s | 269, 288, 241 | 0, 0, 0 | 0, 0, 0 |
| A machine is silent for 4 s | 363, 292, 275 | 0, 0, 0 | 0, 0, 0 |
| A machine's network has 200 Mbit/s for 12 s | 693, 157, 335 | **83**, 0, 0 | **54**, 0, 0 |
| A zone's disks have 60 IOPS for 12 s | 57, **5,883**, 218 | 0, **97,847**, **3,786** | 0, **16,383**, 0 |

## Isolation on processors

[`neighbor`](../docs/benchmarking.md#one-tenant-against-another-and-single-calls) with TLS, 6 groups, real disks and 2,000 connections, one run of 6 or 8 s for each behavior. No node exceeded 700 MiB.
On one machine, where both tenants have one address, **five new clients of the payer timed out** beside `http2-abandoned` and `sdk-one-key`. No other call failed.

| 8-core virtual machines | The payer's p99 alone, ms | Behaviors with an append p99 under 20 ms | The others |
|---|---|---|---|
| One, with `-node-cores 2` | 3 to 14 | 70 of 73; 64 for reads and forwarded calls too | **23 to 29**: `reconnect`, `stream-denied`, `tails-unread`. Other calls reach 39 |
| Five, on a network in software | 8 to 43 | 32 of 70 | **21 to 93**. Forwarded calls reach 234 |

The `cpu-overload` series, shortened to 10 s, with two cores for each node of a 32-core machine. Each cell has the stored part of the capacity, and the payments' p99 in ms. Capacity is the best closed loop, with or without admission.

| The surge's records | Capacity | Demand of 1 times | 1.5 times | 3 times |
|---|---|---|---|---|
| 100 bytes | 365,000/s | 85%, **72** | 88%, **28** | **76%, 25** |
| 1 KB, two runs | 417,000/s | **53%, 34; 57%, 37** | **58%, 33; 41%, 29** | **51%, 25; 47%, 23** |
| 16 KB | At least 41,000/s | 100%, **21** | 131%, **404** | 135%, **payments failed** |

The capacities of 100 bytes and 16 KB are probably too low: the first had stolen time, and the second ran on a cold machine. 
This series and the five machines ran dd4cfbc, which collected garbage less often and lacked the reserve of `append_bytes`. With the reserve, no payment failed in 15 runs of the last cell on 8-core machines, at a p99 of 31 to 187.
`stalled-replicas` kept every node under 710 MiB at `--memory-limit 1GiB`, in four runs. [The journal](processor-isolation.md) has the diagnosis.

## Archive and key history

Three nodes archive to SeaweedFS, with 750 tenants unless stated. The load is `workloads/archive.yaml`, with its rate, tenants or duration changed. The targets are a lag under 2 minutes,
a p99 within 2 ms of that without an archive, 200 MB/s for a reader and 500 MB/s for a restore. Runs without an archive last 50 to 150 s. Each row is one run, and rows marked † precede a fix of skipped sorts.

| Load | Machines | p99; without an archive | Highest lag, s | Other results |
|---|---|---|---|---|
| 75,000/s for 3 minutes | One of 32 cores, tmpfs | 7.0; 5.2 | 23 | A node's disk use stays at 6.4 to 6.8 GiB from 75 s on |
| The same for 50 s, `--archive-local-age 10s` | Another such machine | 3.9; 2.9 | | |
| 75,000/s from 3,000 tenants for 75 s | The first | 6.9 | 23 | |
| 15,000/s for 30 minutes † | One of 8 cores, a real disk | **20.6**; 4.3 | 33 | Disk use grows from 2.7 to 3.8 GiB, mostly by keys. The median second's p99 is 5.4 in the first 12 minutes; steal time then reaches 33% |
| The same | Another such machine | **19.3**; 3.8 | 71 | Steal time reaches 26%. The median second's p99 is 5.7 in the second half. The bucket was full at that lag |
| 15,000/s; the bucket stops for 5 minutes † | One of 8 cores | 9.4 | | No append fails, and the lag recovers in 3 minutes. The median second's p99 is 4 to 9 during the outage, and **7 to 11** during the catch-up |
| The same † | Three of 4 cores | 17.2 | | The lag recovers in 195 s. That p99 is 11 to 16, and then **17 to 19** |
| 75,000/s for 3 minutes † | Three of 4 cores | **Seconds of up to 700**; 35 | **189** | Two machines were slow, so the third led all groups and uploaded half of their rate. Appends were refused, and the run was not verified |

```sh
scripts/benchmark-restore ./fairlog WORKLOAD.yaml ARCHIVE_URL   # With TMPDIR=/dev/shm
```

| Three runs each on 32 cores, MB/s | First machine | Second machine |
|---|---|---|
| `fairlog read` of one tenant's 1.2 to 1.5 GB | 392, 399, 402 | 338, 334, 344 |
| Restore of 750 tenants, 14.6 and 4.1 GB | **342**, 545, 568 | 506, 520, 551 |
| Restore of one tenant | **317, 339, 320** | **259, 252, 252** |

A restore's size counts stored appends, which are 6% larger than their records. One tenant's restore commits one batch at a time in one group.

```sh
fairlog bench workloads/billion-keys.yaml --node-argument=--memory-limit=2GiB
```

With a billion random keys on one of three nodes, at 75,000/s on 32 cores and a real disk, the p99 is 7.6 ms, against 4.9 without them (†). That node uses 1.3 GiB.
After a kill it starts in 0.6 s and votes after 1.9 s.

## Streams

One tenant has 10 million [streams](../docs/streams.md). Each append has two records of 500 bytes for two of them, drawn uniformly, and checks both versions.
Three nodes with `--memory-limit 2GiB` and the generator share 8 cores.

```sh
fairlog bench workloads/streams.yaml                       # Also with --variant new-leader.
fairlog bench workloads/streams.yaml --variant saturated --data-dir /dev/shm   # And saturated-without-streams.
```

| Load | Disk | Result of each run |
|---|---|---|
| 15,000/s | One virtual disk | p99 9.0 ms |
| 15,000/s, after a change of leader | One virtual disk | p99 8.9 and 3.8 ms |
| 1,024 appends in flight, with `--admission none` | tmpfs | 143,000/s. That is **63%** of the same appends without streams; the target is 70% |
| The same with admission | tmpfs | **53,000 and 61,000/s**, with the leader's loop under half busy |

The runs lasted 14 to 40 s, beside heavy load on the machine's other cores. No node used more than 0.75 GiB. [A restart, a refill or a move](bugs/cold-stream-cache-misses-latency.md) empties the cache of versions.

## Python and TypeScript SDKs

```sh
python clients/python/tools/benchmark.py --duration 5 --freezes 6   # With the package installed, and fairlog on PATH
(cd clients/typescript && npm ci && npx tsc && node dist/tools/benchmark.js --duration 5 --freezes 6)
```

One client process and three nodes on tmpfs shared 8 vCPUs, without TLS, while other work kept the machine's load average between 29 and 38.
An append has one record of 1,000 bytes, the tenants' rates follow Zipf's law, and every record is read back. The languages ran alternately, three times each.

| | Python 3.11, asyncio | Node.js 20 |
|---|---|---|
| Target, appends/s | 20,000 | 15,000 |
| 512 concurrent callers on 64 tenants | 21,258, **19,234**, 28,263 | 28,056, 23,572, 26,907 |
| Processor time for each of those appends, µs | 58, 61, 43 | 53, 59, 54 |
| One ordered writer | 29,099, 24,332, 33,870 | 33,729, 34,510, 31,855 |
| From a leader's `SIGSTOP` to the next acknowledgment, median of 6, ms | 304, 316, 305 | 304, 291, 294 |
| The same, maximum. The target is 500 | 409, 330, 320 | 321, 307, 316 |

The client's one thread limits the rate. At a load average of 52 to 72, Python's concurrent callers stored **15,784**, **19,764** and 21,410 appends/s.

## One caller

`go run ./internal/tools/paths` on three nodes and tmpfs. Each cell has the median of one run on each of two 8-core virtual machines.

| Call, ms | 1 KB | 8 MiB |
|---|---|---|
| SDK append | 0.73, 0.47 | 20, 19 |
| SDK read | 1.41, 1.34 | 13, 17 |
| HTTP append | 1.02, 0.83 | 35, 38 |
| HTTP read | 1.21, 0.73 | 19, 18 |
| `fairlog append`, with the start of its process | 32, 22 | |

| Stream, MB/s | Records of 1 KB | Records of 32 bytes |
|---|---|---|
| One `Writer` | 187, 205 | |
| `Tail` | 458, 457 | 153, 163 |
| Import with `fairlog append` | 262, 356 | 130, 127 |
| `fairlog read` | 304, 346 | 134, 163 |

One tenant may use a quarter of a node's cores, which limits the `Writer` and the tail of 1 KB records.

[The journal](first-release-figures.md) has the figures of the first release, and comparisons with other systems.
