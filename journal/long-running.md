# Long runs: what real processes showed

The storage packages had passed their own benchmarks. These runs put them behind real nodes, for long enough to compact, merge and rebuild.
[docs/storage.md](../docs/storage.md) has the current figures. All ran on tmpfs with modelled disks. The sections up to "Repeats" ran at the lowest priority on a
32-core virtual machine whose load average was 20 to 70. That noise spoiled several comparisons; the generator's send lag and a second cluster served as controls.
The later sections ran on 8-core virtual machines, one run at a time on each. Their speed varied by up to a third between machines and over time.

## Dead segments waited for the last expiring tenant

With mixed retention and about 0.8 GB of live records, the WAL grew to 5.6 GB in 6 minutes, fell to 2.8 GB and grew again. Compaction skipped a table while
over 1/8 of its *live* bytes would expire. Tenants with `retention_bytes` held 7% of the bytes for minutes, five times those that never expire, so
segments that were over 90% dead were kept to avoid rewriting the rest. The expiring bytes are now compared with the *space kept*, once a table is a minute old and part of it
will remain. The WAL then stayed between 1.2 and 1.8 GB, and the nodes wrote 34 GB for 26 GB of payload. In the regression test, live segments fall from 179 to at most 50.

## Short reads held every scheduler slot

While a wiped node refilled, payments had a p99 of 38 ms, although the sources' fsync p99 was 3 to 6 ms. An execution trace showed goroutines runnable for 8 to 16 ms.
Eight read jobs, each a series of system calls of about 100 µs, held all three Ps: the runtime takes a P back only from a longer call.

| Option | Result |
|---|---|
| Release the P before each direct read (**chosen**) | p99 22 ms with the same 3 Ps, on a busier host; typical seconds fell from 30 to 50 ms to 15 to 18 ms |
| `runtime.Gosched` between reads | Not built: the network is polled only when a P has nothing to run, or every 10 ms |
| More Ps than cores | Not built: it changes the collector and idle spinning for every workload |
| Fewer read jobs | Not built: scattered reads need the queue depth |

The price is two `go:linkname` declarations that the runtime supports, and a handoff for each read.

## The pacer's delay target was the wrong setting

The guess was that 3 ms of permitted flush delay explained the remaining p99. Two clusters ran at the same time, so they shared the noise:

| Target | Rebuild of 1.8 GB | Payments' p99 |
|---|---|---|
| **3 ms** | 35 s | 15.2 ms |
| 1 ms | 62 s | 17.5 ms |

What did matter, for 50 readers of compacted data, was the depth of the queue: eight reads of up to 256 KiB are 5 ms on a disk of 400 MB/s. No read job now starts while 256 KiB
are outstanding, unless the WAL is idle. Scattered reads are small, and keep all eight jobs. Alternating runs of 15 s:

| | Payments' p50, ms | p99, ms | Readers, MB/s | Send lag p99, ms |
|---|---|---|---|---|
| Eight jobs | 7.5, 12.2, 7.6 | 14.7, 82.9, 14.5 | 900, 242, 902 | 1.6, 20.7, 1.6 |
| **256 KiB** | 4.8, 4.7, 4.7 | 13.1, 21.4, 10.8 | 816, 786, 836 | 2.1, 3.2, 1.8 |

The median gains clearly. The p99 follows the send lag, so it is mostly the host's. An earlier 40 s run with eight jobs had a p99 of 22 ms.

## Key merges fell behind, which made them fall further behind

Filling one node as fast as it goes, the rate fell from 300,000 to 100,000 appends/s by 150 million keys. There were 76 runs instead of about 20, and filter probes took half of the
node's CPU time. A saturated event loop delays flush completions, so the pacer saw congestion and left merges their floor of 12 MB/s, less than they need. Above 28 runs, merges now
have a floor of 64 MB/s. In the next fill the count was 26 and 27. The fill rate did not recover, at 50,000 to 135,000/s on a host with a load average near 50, so the gain in CPU time is unmeasured.

## One page cost 400 MB of disk budget

A read of 80-byte appends that are not compacted takes one disk read for each. A page could have 65,536 of them, which outlasts a 30 s timeout at the pacer's floor;
`fairlog read --limit 1` and the verification both timed out. A page now ends after 1,024 pieces, and the same command succeeded. The verification was not repeated.

## Changed by reasoning, and not measured alone

- **Clustering under load.** A node whose WAL took over 16 MB/s counted as busy, so a production node would never have clustered. It now pauses only while flushes are delayed.
  With a saturated event loop that is still always: the 200-million-key fill compacted nothing until it ended.
- **A repeated snapshot starts ahead of other groups.** Otherwise groups take turns, and a rebuild must outrun the writes of all groups together. Scattered appends copy at about 60 MB/s, and a
  node at full load takes 75 MB/s. A rebuild at that load has not been run.
- **Two copies for each source.** In one run all four came from one node while the other was idle, and the metadata group waited 53 s behind them.
- **A copy fetches while it stores.** A move of 2 GB took 29 s before and 21 s after, in one run each, with other changes between them.

## Replay by one reader

A loop of 4 MiB `Read` calls reached 75 to 150 MB/s on the modelled disk, and 89 to 176 MB/s on the real one at a load average of 55 to 70. In a trace, one page spent 10 ms on the
disk, 4 ms being verified and decoded, and 17 to 20 ms in gRPC and the client, one after another. `Tail` overlaps the last part with the others: it reached 192 MB/s on a log of 1 GB,
and 377 MB/s with a modelled 1,400 MB/s. It gained nothing on logs of 7.5 MB, where it starts with small pages. Read-ahead in the node overlaps the disk too; see [below](#read-ahead-and-short-pages).

## Runs that missed

- The 30-minute run had an outage of 6.5 s and 162,000 refusals. In its bad periods the nodes got a quarter of their usual CPU time, and a separate cluster slowed down at the same moment.
- Of the three bad windows in the rebuild, one holds the wipe itself, and two coincide with spikes in a separate cluster that copied nothing.
- A drain at a load average of 70 had windows of up to 183 ms, and of 104 ms before it began.
- A drain at a load average near 20 had three windows of 22 to 25 ms, exactly while another cluster ran a replay. A repeat of its first 27 s had at most 11.1 ms. The cause is not known.
  In the repeat, the receiver's flush p99 was 22 ms against 2 ms at the sources, probably because it writes a copied 8 MiB append in one piece. That was true, but it was [not the cause](#the-copys-spikes-were-one-memory-copy).

## Repeats at 9fa1c5a and da43604

| Workload | Result |
|---|---|
| `deep-state` (da43604), scored on a quiet machine | Passed: p99 6.5 ms at 200 million keys, all 201,298,915 appends read back, peak RSS 1.1 GiB. The 87 ms above was the host |
| `rebuild` | p99 6.4 ms, but five windows at 25 to 48 ms, with the machine nearly quiet at the end. So this miss is not the host's |
| `relocation` | Drain in 22 s with windows of 24, 21 and 38 ms; move in 22 s with at most 9.0 ms |
| `cold-replay` (da43604) | 132 MB/s for the `Read` loop; payments' p99 10.9 ms beside 50 readers at 827 MB/s |

A copy loads the disks of its source and its receiver at once, and each pacer reacts only to the *mean* flush time over 50 ms. That was the guess, and it was wrong.

## The copy's spikes were one memory copy

The suspects were the two loaded disks, the pacer's mean, bursts of reads, and the import of keys. Per second, however, p99 was near 10 ms with isolated seconds of 30 to 86 ms, which
is a stall and not a queue. A build that logged each loop event over 3 ms and each flush over 10 ms showed events of 30 to 65 ms at the **source**, with 2 to 12 KB in the flush that they delayed.
The source marshalled each fetched 8 MiB append into a new buffer on its event loop. The frame now references the data (7b26b63, b9acfd2). Whether the
collector's assist or page faults made that copy so slow was not determined.

The receiver wrote the same append in one piece, which gave flushes of 20 to 23 ms. It now writes 256 KiB for each flush (e965a8c), and checkpoints retain the unindexed part.
Without that retention the simulator's test fails with a missing segment. Worst 5 s window of `relocation`, in ms:

| Build | Worst window | Drain, s |
|---|---|---|
| Neither | 27.4 | 23 |
| Steps only | 21.6; 74.8 in a run with 34% steal time | 35; 82 |
| No copy only | 11.6, 9.9 | 25, 22 |
| **Both** | 9.6 | 30 |

So the steps gain nothing in this workload, whose receiver is outside the fastest majority, and they slow a drain of one large log. They stay because a receiver
can be needed for another group's quorum, whose entries would wait for that flush. `rebuild` went from worst windows of 46.8 and 43.0 ms to 13.2 ms, and from 53 to 72 s
for each node to 20 s. The two changes were not separated there.

## A rebuild at full load

Three nodes take 75,000 appends/s of 1 KB from 750 tenants in 16 groups, and one is wiped. With `retention_age: 45s` the rebuild ended after 44 and 46 s, and after 47 s beside compaction.
Without retention it did not end before the load did, in three of three runs, two of them with the interleaved copy below, and payments were refused. There were two causes.

**Admission collapsed with one replica out.** Tenants fell into the over-share band and stayed there; [scale.md](scale.md) has the trace and the fix. A wrong guess came first: that a
replica which is behind holds their window at its floor. Without that rule the refusals continued, on separate machines. Those runs, with each node on its own machine, proved little: one
collapsed for 20 s before any fault, and the other rebuilt 12.5 GB in 124 s among refusals.

**Each uncompacted append cost one disk read**, 20,000 a second at each source. A group's entry holds 4 to 9 appends of different logs side by side, so the receiver now asks for
up to 64 logs at once, and the source takes their appends in WAL order (906c74f). At half the load, 4 MiB took about 1,100 reads instead of 4,000, and a source's CPU time in reads
fell from 8.5 to 3.9 s. Time from the wipe to the last snapshot, with the admission fix:

| Copy | Full load, no retention, s | Half the load and disk bandwidth, without the admission fix, s |
|---|---|---|
| Log by log | 25; twice not within the 80 s of load | 30, 32 |
| **Interleaved** | 20, 30, 32, 34 | 22, 27 |

The first look, at half the load, suggested no gain: there the CPU was not the limit. `rebuild`, whose bytes are mostly imports, takes 20 s with either.
The interleaved fetch is a first pass that may stop at any point, and the copy by log then finishes. Damage, patches, dropped logs and older sources therefore need no second implementation.

| Not built | Why |
|---|---|
| Merge the concurrent fetches of single logs at the source | It needs no new request, but the receiver would have to align the logs in time, and the read scheduler is fair by log |
| Keep more than 2 GiB of WAL for the follower | It avoids repeated snapshots only, and a rebuild of 16 groups had only a few of those |

These machines cannot show the p99 at that load: three nodes and the generator share 8 cores, and a run without any fault had 28.8 ms. In one run with retention the p99 was 12 to 43 ms while
the WAL grew and 7.4 to 8.5 ms once it reused segments, so fresh tmpfs pages are a likely part of it.

## Read-ahead and short pages

`cold-replay` reads a log of 7.5 MB in pages of 4 MiB, over and over. A page took 30 ms: 10 on the disk, and the rest in one stage after another of the node and the client.
Reading only the *next* page ahead would have helped every second page; the estimate was 160 MB/s. A cache would have served the whole log from memory, which is not a cold read.

A read of compacted data now starts prefetches of 1 MiB and returns those that have arrived (3a9f2be). The first page leaves after 1 MiB, and the disk works while it is sent and decoded.
A distant client gets larger pages, because more arrive during its round trip. Compaction was set to 10 s for these runs.

| Change | MB/s |
|---|---|
| None | 114, 115 |
| Prefetches of 512 KiB | 176, at 5% steal time |
| **Prefetches of 1 MiB** | 204 |
| **The generator checks a page after its read is timed** (e671634) | 231 with an unbounded check; 205 and 208 as committed, on another machine |

The check took 19% of the reader's time in a profile, but its gain is within the machines' spread. The reader is now bound by CPU time in series: encoding, the socket, and the client's
copy and decoding. An encoder from stored bytes straight to the wire would save an estimated 1 ms for each MB, and was not built, because it would be a second encoder of `Record`.

## The pacer needed the tail after all, for readers

Beside 50 readers at 620 MB/s, payments had a p99 of 23 to 34 ms on 8 cores, while the mean flush was under 1 ms above its baseline and the budget stayed at its maximum. The readers
used CPU time, which delays a few flushes by 10 to 20 ms. A generator of their own for the payments gave 20.5 ms, and pinning the generator to two cores 41 ms.

Cold reads and copies now have a further limit, which falls by a fifth in each 50 ms that has a flush 4 ms above the baseline (a96aea1). It stops at 96 MB/s and applies to no other
priority, so a noisy disk starves neither a rebuild nor compaction. Pairs of runs on one machine each:

| | Payments' p99 without, with, ms | Readers without, with, MB/s |
|---|---|---|
| Machine 1 | 14.3, 10.7 | 767, 614 |
| Machine 2 | 30.7, 11.8 | 637, 490 |
| Machine 3, the slowest | 28.0, 35.1; windows over 20 ms fell from 4 to 2 | 608, 246 |
| Rebuild at half the load, two machines | 21.8, 17.4; 10.3, 10.7 | The rebuild took 1 s longer |

Deleting 24 index files of 3 MiB at once, or one every 100 ms, made no difference to a synced write on these machines' ext4 with online discard: the longest took 2 to 4 ms in both cases.
On a disk that twelve nodes share, freeing blocks did delay flushes, so `Pacer.RemoveFile` frees them in steps.

## Runs of 3ef9280

| Workload | Result |
|---|---|
| `rebuild` | Worst window 15.3 ms at 12% steal time. **23.8 ms, a miss**, at 11% on another machine, with most seconds of one copy at 17 to 27 ms |
| `relocation` | Worst windows 16.0 and 13.1 ms, at 10% and 7% steal time; drains of 50 and 37 s |
| `rebuild-full-load` | Rebuilt in 27 and 29 s with no refusal; p99 39.9 and 34.6 ms |
| `cold-replay` | 285 MB/s. The shortened copy gave 246 and **193 MB/s, a miss**. Slow periods of one machine gave 157 and 162 shortly before |
| One log of 1 GB, at 04f4a92 alternating with 65f19e3 | 145, 143, 177 MB/s before; 271, 277, 279 after. This includes moving the generator's check |

The 30-minute run needed no change. On a quiet machine 65f19e3 passed it, with a p99 of 7.1 ms and no window above 9.6 ms, so its earlier failure was the host's.

## Runs of 04f4a92

These were the documented figures until 8a973ee. Every run passed verification.

| Workload | Result |
|---|---|
| `mixed-retention`, one run | p99 7.2 to 7.9 ms, worst window 10.8 ms, peak RSS 437 MiB. Node 1 used 1.79 to 2.04 GB of disk in minutes 5 to 10, and 2.42 to 2.83 GB in minutes 25 to 30 |
| `deep-state` with `max_appends: 20000000` | p99 6.2, 6.9, 7.1 ms; worst window 7.8 ms; nine restarts of 0.11 to 0.26 s; key index 42 MB, 1.97 bytes for each key; RSS 84 to 118 MB after a restart and 526 MiB at the peak; 4.1 GB of disk |
| `deep-state` on 32 cores, with a shorter fill that reached 197 million keys | p99 6.9 ms, worst window 7.1 ms, an outage of 1.05 s after SIGKILL |
| `deep-state` on 32 cores and earlier commits, 203 million keys | p99 6.5 ms, worst window 6.6 ms; restarts of 1.3, 1.1, 1.0 s; key index 411 MB without memtables, 2.02 bytes for each key, and up to 59 MB of memtables; RSS 472 MB after a restart; 25.9 GB of disk |
| `rebuild` | 18 to 25 s; p99 7.6, 7.7, 8.2 ms; worst windows 9.8, 9.9, 10.9 ms |
| `relocation` | Drains of 34, 33, 29 s; moves of 30, 26, 25 s; p99 8.6, 8.0, 8.1 ms; worst windows 11.3, 9.9, 10.0 ms |
| `rebuild-full-load` | 23, 28, 37 s; p99 22.5, 39.4, 119 ms; worst windows 34, 62, 315 ms |
| `cold-replay` | One reader 220, 221, 227, 234 MB/s. 50 readers 587, 379, 507, 565 MB/s, with a payments' p99 of 11.1, 13.2, 12.0, 12.1 ms, a worst window of 16.6 ms and a peak RSS of 489 MiB |

## Open questions from the runs of 8a973ee

No failed run was repeated, and no run was paired with 04f4a92 on the same machine, so these runs do not separate the code from the machines.

- **`cold-replay` fell** to 191, 223 and 194 MB/s for one reader. Each run began at 156 to 181 MB/s and ended at 201 to 236, with at most 3% steal time. 3a25b0b changed the read-ahead
  between the two commits, and 3ef9280 had already ranged from 193 to 285 MB/s. The window of 20.4 ms holds the start of the 50 readers; the first second with them had a p99 of 21 to 26 ms in all three runs.
- **`rebuild-full-load` took longer**, 31 to 50 s against 23 to 37 s. The window of 279 ms is the last one, after the kill of node 2, and comes from the last second of the load.
- **The window of 23.0 ms in `deep-state`** began when steal time rose from 1% to between 9 and 16%. That node used 111 µs of CPU time for each write, and the other two 48 and 50 µs.
- **The first restart under load was the slowest** on all three machines, by 1.1 to 2.0 s, although the logged `startup_time` was about the same as in the next two. The cause is not known.

The 200 million keys took 1,188, 995 and 1,047 s to write. A swap file was enabled from about 100 s to 365 s of that fill, and the machines moved 2.5 to 2.9 GB to it although over 20 GB were free.
It was off for the rest of the fill, the payments, the verification and the restarts. The verification's generator had an RSS of 9 GB.

## Cold replay, in pairs

Three 8-core machines each ran `cold-replay.yaml` on 513680c and on 5081058. The single reader had 278, 189 and 227 MB/s against 217, 250 and 238, so no change is evident, and one run missed 200.
The 50 readers had 484, 317 and 554 MB/s against 713, 630 and 569: lower in all three pairs. 3a25b0b, which closes the stream of a reader that goes back, was the suspect.
Four more pairs, in both orders and with compaction after 10 s, did not repeat it: 456, 421, 574 and 311 MB/s against 542, 428, 530 and 290. The single reader had 216, 200, 189 and 196 against 235, 231, 228 and 152.

## Figures of the first release

Commit 8a973ee unless another is named, with all nodes and the generator on one AMD EPYC virtual machine of 8 cores and 32 GiB. Data was on tmpfs, with **modelled disks** (1 ms for each fsync, 400 MB/s).
Each workload ran three times, on three machines whose speed varies by a third or more, and the cells list the runs in the same order. Every run passed verification.
**One run of `deep-state` and two of `cold-replay` failed their `expect` limits.** Figures that miss a limit are bold. A window is 5 s.
Run a workload with the command below; `deep-state` and `rebuild-full-load` need a tmpfs of about 30 GB.

```sh
fairlog bench workloads/NAME.yaml --data-dir /dev/shm
```

### 30 minutes of mixed retention

`mixed-retention` writes 14 MB/s and 10,000 keys/s to each of 3 nodes, 26 GB in all. The highest p99 of its four point populations was 8.8, 11.2 and 7.2 ms, and their worst window 13.4, 16.5 and 8.5 ms.
The table covers all nine nodes, from the samples that `--json` records once a second:

| Minutes | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 |
|---|---|---|---|---|---|
| Disk use, lowest and highest, GB | 1.65, 2.03 | 1.81, 2.31 | 1.99, 2.55 | 2.17, 2.77 | 2.38, 3.04 |
| Highest RSS, MB | 336 | 362 | 391 | 377 | 386 |

Keys and the tenants that never trim add about 0.18 GB in each interval. The peak RSS of any node was 429, 389 and 413 MiB.
One run of 9142559 on 32 cores passed with a p99 of 9.5 ms and a peak RSS of 407 MiB. Its worst window, for which the file has no limit, was 23.7 ms.

### 200 million keys

`deep-state` fills **one node** with 200 million keys and 8-byte records of 750 tenants, and then adds 1.3 million payments. It has no bandwidth limit. To fit in memory, these runs used
`fairlog dev --nodes 1 --zones 1 --groups 16` with the modelled fsync, the node's `key-index` directory (6.7 GB) mounted from the machine's ext4 disk, and `bench --cluster-file --keep-tenants`.
A restart is the time from SIGKILL until a retry of a tenant's oldest key is answered; each answer was a duplicate at offset 0.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| p99 of 20,000 payments/s with random keys, ms | 15.0 | 6.2 | 6.6 |
| Worst window, ms | **23.0** | 6.6 | 6.9 |
| CPU steal time during the payments | 1 to 16% | 0 | 0 |
| Restart of the idle node, s | 1.7, 1.6, 1.6 | 0.9, 0.8, 0.8 | 1.1, 0.9, 1.1 |
| Restart under 20,000 payments/s of 750 new tenants, s | 3.7, 1.7, 1.9 | 2.3, 1.0, 1.0 | 2.1, 1.0, 1.1 |
| Longest outage of those payments, s | 4.0 | 2.6 | 2.4 |
| `key_memory_bytes` after an idle restart, MB; bytes for each key | 399; 1.98 | 400; 1.98 | 399; 1.98 |
| The same before the restart, with the memtables of the load | 414; 2.06 | 405; 2.01 | 413; 2.05 |
| RSS after an idle restart; peak, MiB | 450; 986 | 452; 944 | 456; 985 |
| Disk use, GB | 24.0 | 23.9 | 23.9 |

One run of 71f0a7f on 32 cores, all on tmpfs, passed with a p99 of 8.6 ms, a worst window of 9.3 ms and a peak RSS of 1.3 GiB.
With all data on a real disk and a cold page cache, a restart with 203 million keys took 1.8, 1.6 and 1.5 s, on a 32-core machine and a build no later than 9dc835c.

### Rebuild, drain and move

From commit 9142559, on 32 cores. All nine runs passed. The point appends were not compacted yet, which is the slow case.

| Event | Payments | Payments' p99, ms | Worst window, ms |
|---|---|---|---|
| `rebuild`: three nodes wiped in turn, with 2.6 to 3.6 GB of disk use | 4,000/s | 7.0, 9.8, 10.0 | 8.0, 12.5, 15.9 |
| `relocation`: a drain of a node with 2.7 GB in 32, 34 and 30 s, then a tenant move of 2.0 GB in 21, 24 and 20 s | 4,000/s | 7.8, 9.4, 7.7 | 18.9, 10.7, 9.0 |
| `rebuild-full-load`: a wipe after 20 s, with no retention, and a kill of another node after 92 s | 75,000/s | 15.2, 14.8, 11.6 | **34.8, 37.4, 32.5** |

The first row's latencies leave out 2 s around each wipe. The last row shows that a rebuild ends under a production node's 75 MB/s, with the offered rate acknowledged
and no outage over 96 ms, which is all that the workload expects. Its windows include the elections. From the wipe to the last snapshot, 32f49bb on 8 cores took 19 to 29 s in `rebuild`,
and 28 to 34 s in `rebuild-full-load`. That load does not fit 8 cores: its p99 was **23 to 43 ms**.

`relocation` needs a running cluster:

```sh
fairlog dev --nodes 4 --data-dir /dev/shm/cluster --enable-fault-injection \
  --node-argument=--model-fsync-latency=1ms --node-argument=--model-disk-bandwidth=400MB/s &
export FAIRLOG_CLUSTER_FILE=/dev/shm/cluster/cluster.json                   # Once the cluster is ready.
fairlog bench workloads/relocation.yaml --cluster-file /dev/shm/cluster &
fairlog node drain 1 --timeout 100s                                         # After 50 s.
fairlog tenant move bench-ID-p1-payments-1 2 --timeout 100s                 # After 115 s. 'tenant list' shows ID.
```

### Cold reads

A read of compacted records with a `max_bytes` of 256 KiB or more starts to read ahead, for up to 8 readers on a node. It returns the records that have arrived, usually about
1 MiB, so a page can be shorter than `max_bytes` allows. Cold reads and copies slow down when they delay WAL flushes.

| Readers of compacted 1 KB records | MB/s | p99 of 5,000 payments/s, ms |
|---|---|---|
| `cold-replay`: one loop of `Read` calls over 7.5 MB, where 200 tenants wrote in turn | **191**, 223, **194** | Idle cluster |
| Commit 04f4a92: the same over one tenant's 1 GB, in a build that compacts after 10 s | 271, 277, 279 | Idle cluster |
| `cold-replay`: 50 readers together | 364, 412, 426 | 13.4, 12.9, 12.5; worst window 15.2, 19.2, **20.4** |

One run of `cold-replay` on 32f49bb passed, with 276 and 644 MB/s. One of 9142559 on 32 cores failed, with **164** and 836 MB/s and a p99 of 11.0 ms; its single reader ran at 4% steal time.
**One reader missed the workload's 200 MB/s in two of the table's three runs.** It is limited by the CPU time of encoding and decoding its pages, and the generator checks their content outside the timed read.
In each run the payments' worst window was the one in which the 50 readers start. The peak RSS beside them was 485 MiB.

### Freed space

One run of each, on a 32-core machine and a build no later than 9dc835c.

| Action | Result on each node |
|---|---|
| Delete 104 tenants, and set `retention_bytes` of 96 to 1 MB, which together drops 1.5 GB | Compacted files shrank by 1.3 GB within 16 s |
| Import 400 MB with a `storage_quota` of 300 MB | Refused at 294 MB, and accepted again after a trim |
| Drain a node that has 2.7 GB | 0.2 GB remained after 2 minutes |
