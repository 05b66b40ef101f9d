# Long runs: what real processes showed

The storage packages had passed their own benchmarks. These runs put them behind real nodes, for long enough to compact, merge and rebuild.
[docs/storage.md](../docs/storage.md) has the current figures. All ran on tmpfs with modelled disks, at the lowest priority on a 32-core virtual machine
whose load average was 20 to 70. That noise spoiled several comparisons; the generator's send lag and a second cluster served as controls.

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

## The pacer's delay target was the wrong knob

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
and 377 MB/s with a modelled 1,400 MB/s. It gained nothing on logs of 7.5 MB, where it starts with small pages. Read-ahead in the node would overlap the disk too, and was not built.

## Runs that missed

- The 30-minute run had an outage of 6.5 s and 162,000 refusals. In its bad periods the nodes got a quarter of their usual CPU time, and a separate cluster slowed down at the same moment.
- Of the three bad windows in the rebuild, one holds the wipe itself, and two coincide with spikes in a separate cluster that copied nothing.
- A drain at a load average of 70 had windows of up to 183 ms, and of 104 ms before it began.
- A drain at a load average near 20 had three windows of 22 to 25 ms, exactly while another cluster ran a replay. A repeat of its first 27 s had at most 11.1 ms. The cause is not known.
  In the repeat, the receiver's flush p99 was 22 ms against 2 ms at the sources, probably because it writes a copied 8 MiB append in one piece. That is not fixed.

## Repeats at 9fa1c5a and da43604

| Workload | Result |
|---|---|
| `deep-state` (da43604), scored on a quiet machine | Passed: p99 6.5 ms at 200 million keys, all 201,298,915 appends read back, peak RSS 1.1 GiB. The 87 ms above was the host |
| `rebuild` | p99 6.4 ms, but five windows at 25 to 48 ms, with the machine nearly quiet at the end. So this miss is not the host's |
| `relocation` | Drain in 22 s with windows of 24, 21 and 38 ms; move in 22 s with at most 9.0 ms |
| `cold-replay` (da43604) | 132 MB/s for the `Read` loop; payments' p99 10.9 ms beside 50 readers at 827 MB/s |

A copy loads the disks of its source and its receiver at once, and each pacer reacts only to the *mean* flush time over 50 ms. That is the next thing to measure.
