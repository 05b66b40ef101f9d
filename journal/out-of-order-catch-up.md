# Out-of-order catch-up

## Problem

A catch-up's *limit* is its missing bytes divided by the spare bandwidth of the receiver's disk. With a WAL of *W* on disks of *B*, after an outage of *T*, that is `W × T / (B − W)`: 1.5 outages at 60%, and 4 at 80%.

A Raft follower takes entries in order. So its leader must also read back everything that commits during the catch-up, with what the WAL leaves of its disk. No order of those reads reaches the limit:

| Reads | Time | Ends below |
|---|---|---|
| One pass with its gaps, at each leader | `W × T / (B − 2W)` | 50% |
| The same, divided between both peers by WAL position | `W × T / (2B − 3W)`, if the receiver allows | 67% |
| One group after another, with leaders spread evenly, and *a* bytes read for each byte sent | `T × (exp(a × W / 2(B − W)) − 1)`: 19 outages at 80% for records of 8 KB | Any load, but only with a disk operation for each entry |

[A selector](bugs/catch-up-cycles-through-snapshots.md) chose among such strategies. It took over three times the limit in most cells from 60% on, and copied up to 60 snapshots of 16 groups.
The second row, and spreading the leaders, were calculated and not built.

## Design

The leader sends the entries that commit at once, from memory, and the follower writes them to its WAL ahead of its log. The gap is then fixed. One pass with its gaps costs each source at most the outage's span,
which is the limit, for any number of groups, shards and operations. So the selector is gone, and a snapshot needs no second one. [Architecture](../docs/architecture.md#catch-up-snapshots-and-moves) has the steps.

| Decision | Alternatives, by calculation |
|---|---|
| Only committed entries are sent out of order | Others could be replaced later. A committed one stays valid under every leader, so the buffer survives a handoff and the loss of its source |
| The follower applies an entry where it lies, from a summary without bodies | Reading the payload back costs the receiver *W* again, which ends only below 50%. Applying at once, with a hole in each log, changes both indexes and every recovery |
| Summaries go to the WAL in blocks, and draining writes only a reference to a block | At 90,000 appends/s, 160 s of summaries are 1 GB of memory. Writing them a second time would take all that a disk at 80% has left, with records of 1 KB |
| A restart replays that reference | Without it, acknowledgments and votes would have to wait for a checkpoint after each gap |
| The state of the buffer rides on heartbeat responses | It needs no message of its own, and the next response corrects a lost one |
| It starts only once the pass waits for the source's disk, or with a snapshot | Entries in order are sorted from memory, and buffered ones need a compaction |

**Reads must yield.** The first version reached 0.99 of the limit at 80%, but by taking the disk from the payments: they stored 72 of 79 MB/s, 11,181 were refused, and they waited for up to 14 s.
One read of 256 KiB at a time was more than the WAL left, and admission took its delay for a queue. Each read is now a job, and the next pauses while flushes are delayed. The same run then took 1.07 of the limit, with no refusal and a p99 of 36 to 64 ms.
A simulated case that had not ended after 3 times its limit took 1.04: its delayed commits had left the cache before they could be sent.

**Handoffs restarted snapshots without end.** Seed 4 of `TestLagReachesZeroAtRandomLoadsAndFaults` found it, in a run by another model. A copy of scattered records took as long as their retention of 30 s, and its reads made each source hand off within 20 s.
A former leader then refused the fetches, and its successor offered newer records. It now serves them unless its disk is stalled, and the successor continues the follower's buffer from its cache, without a gap. The two were not measured apart.

**No new throttle.** A pause is at most three times a read's duration, so the lag shrinks at any load. At 97%, simulated, it fell by 3 MB/s of 20, and admission held the payments at 82%, by its rules for a standing queue.
A throttle and a status reason for a lag that does not shrink were therefore not built.

## Results

`TestCatchUpMatrix` simulates 16 groups, records of 8 KB, and disks of 20 MB/s with 160 reads a second. *Used* includes the sorts. Each cell has 1, 4 and 9 shards, in one run each. *Before* is 795034bf.
A run was ended after about three times its limit (>), and six were not run (–). The limit counts all bytes of the outage, also those that retention has trimmed since.

| Retention | Outage, s | Used | Limit, s | Before, s | Snapshots | After, s | Over the limit | Snapshots |
|---|---|---|---|---|---|---|---|---|
| 10 s | 10 | 40% | 6.2, 6.3, 6.3 | 20, >21, >21 | 0, 0, 4 | 7.5, 8.0, 8.5 | 1.20, 1.28, 1.36 | 0, 0, 0 |
| 10 s | 10 | 60% | 14.4, 14.4, 14.5 | >52, >51, >48 | 8, 8, 8 | 17.0, 17.2, 17.8 | 1.18, 1.20, 1.23 | 0, 0, 0 |
| 10 s | 10 | 80% | 40, 40, 40 | >138, >136, >139 | 18, 16, 14 | 53.8, 52.5, 53.0 | 1.35, 1.31, 1.33 | 0, 0, 0 |
| 10 s | 40 | 40% | 25, 25, 25 | >76, –, – | 0, –, – | 11.8, 12.0, 12.0 | 0.47, 0.48, 0.48 | 16, 16, 16 |
| 10 s | 40 | 60% | 58, 58, 58 | –, –, >176 | –, –, 16 | 12.8, 12.8, 12.8 | 0.22, 0.22, 0.22 | 16, 16, 16 |
| 10 s | 40 | 80% | 160, 160, 159 | –, >487, – | –, 60, – | 13.5, 20.2, 13.2 | 0.08, 0.13, 0.08 | 16, 16, 16 |
| None | 10 | 40% | 3.2, 3.3, 3.3 | 6, 5, 5 | 0, 0, 0 | 4.0, 4.2, 4.0 | 1.26, 1.30, 1.20 | 0, 0, 0 |
| None | 10 | 60% | 7.1, 7.1, 7.0 | 10, 10, 12 | 0, 0, 0 | 6.5, 6.5, 6.0 | 0.92, 0.92, 0.86 | 0, 0, 0 |
| None | 10 | 80% | 18.3, 13.3, 12.1 | >58, >42, >35 | 0, 0, 0 | 9.8, 10.0, 9.8 | 0.53, 0.75, 0.81 | 0, 0, 0 |
| None | 40 | 40% | 12.7, 13.0, 13.4 | 18, 17, 16 | 0, 0, 0 | 13.8, 13.8, 12.8 | 1.08, 1.05, 0.95 | 0, 0, 0 |
| None | 40 | 60% | 28, 28, 28 | 52, 42, 39 | 0, 0, 0 | 23.2, 24.2, 23.2 | 0.82, 0.86, 0.83 | 0, 0, 0 |
| None | 40 | 80% | 73, 53, 48 | >227, >164, 118 | 0, 0, 0 | 38.2, 36.5, 35.0 | 0.52, 0.69, 0.73 | 0, 0, 0 |

Ratios below 1 with unlimited retention come from sorts that wait. With a retention of 10 s and an outage of 40 s, a limit that counts only retained bytes is a quarter of the one above, and the ratios are 0.3 to 1.9.
*After* also has [the shared scan](shared-scan.md) of snapshots. Without it, the outages of 10 s with one shard took 7.5, 16.8 and 46.5 s, before reads yielded.

Real processes had modelled disks of 100 MB/s and 3,000 IOPS, 750 tenants and 4 cores for everything, on a busy host. These are single runs. The time and the missing bytes count from the end of the node's start, which takes 2 to 4 s.

| Used | Outage, s | Shards | Retention, s | Limit, s | Time, s | Snapshots |
|---|---|---|---|---|---|---|
| 40% | 10 | 1 | 10 | 7.9 | 8.9 | 0 |
| 58% | 10 | 4 | None | 8.5 | 7.1 | 0 |
| 62% of 60 MB/s, records of 1 KB | 10 | 4 | 50 | 19.8 | 24.4 | 0 |
| 71%, with the start; [58 to 72 s before](bugs/catch-up-cycles-through-snapshots.md) | 10 | 1 | 10 | 26.7 | 30.5 | 7 |
| 76%, with declared limits | 5 | 9 | 50 | 23.3 | 34.8 | 0 |
| 84%, with the start | 20 | 4 | 10 | 99 | 19.0 | 16 |

A rolling restart at 70% beside 30 importers had catch-ups of 21, 26 and 14 s. None of 836,118 payments was refused or unknown. After the first 5 s of the load, their p99 was 27 to 65 ms in each 5 s.

### A second failure

The limit is the lag at that moment, at the disk's whole bandwidth. The outages include the election, and are measured by two probes a second.

| Catch-up | Limit, s | Median group, s | Last group, s |
|---|---|---|---|
| Replays, 59% used, unlimited retention | 7.5 | 8.8 | 8.9 |
| Replays, 81% used | 7.8 | 8.2 | 11.1 |
| Snapshots of unsorted records, 63% used; the retained 600 MB | 6 | 12.8, 13.5 | 12.8, 16.0 |

All groups of a pass return together, so the median cannot be below the limit. A pass for half of them reads the same span, unless the disk has an operation for each entry.
The snapshots take two passes: those that came from the lost node start again behind the others. Two lone replays beside them read the gaps of their whole span, for 20 and 28 s in all, until the cost rule stopped counting groups that await snapshots.

## Cost

- A summary is about 65 bytes for each append, which the receiver writes and reads once.
- Buffered records are unsorted, and need a compaction. With an archive, the node leads nothing until then: 75 s in one run at 70%. At first it did, because its count of unsorted bytes was stale, and the archive's lag grew to 146 s.
- A replica cannot send drained entries to others.
- Closed loops within their shares are no longer slowed by a saturated source. In `TestCatchUpFromACongestedDiskIsReportedAsStarvedAndEnds` they keep 45 instead of 25 MB/s of 60, and the catch-up takes 11 s instead of 4.

## What remains

- A leader of 2c5a5ba7 has only the pass, which ends below 50%.
- A follower discards its buffer once its space is nearly low. The catch-up then starts again, and can last as long as the load. [The earlier limits](bugs/catch-up-loses-its-progress.md) are gone.
- The payments' p99 is above 20 ms while a source's disk is saturated.
- After a handoff for a cause other than load, a successor that lacks the entries offers a new snapshot. It drops that once the follower's log reaches its own.
- Kernel-throttled disks and refills of hours have not run with this.
- [Quiet machines](time-breakdown.md#faults-at-that-rate) caught up in 4 to 8 s, and [over full links](link-stalls.md#faults-on-slow-links) in over 26. Noisy ones ran once, with the first version of [the fix for jitter](bugs/catch-up-stalls-on-links-with-jitter.md). An outage of 5 s ended in 8 s instead of 30. After a partition of 12 s, the lag still shrank by only 20 to 35 MB/s, and a second fault stopped groups for 11.7 s.
  One urgent snapshot of about 50 MB took 11 s, and urgent replays ran at 15 to 25 MB/s. [The first is fixed](bugs/snapshot-waits-for-round-trips.md), and the second did not repeat in the simulator.
