# Shards: several event loops over one WAL

## Problem

One event loop caps three nodes at 300,000 to 600,000 appends/s with most cores idle. [The prototype](engine.md#shards) showed that two engines in a process store 600,000/s.
Real shards could not be built on `node.Node`: its 140 methods in 38 files joined the data plane to membership, checkpoints and recovery, and any of them could read any group.

The design is several loops over one WAL. Engines with a WAL each would need no new locks, but have several fsync streams on one disk, I/O schedulers that see each other as delay,
and several identities to confirm and recover. It takes twelve steps. Steps 6 and 12, the indexes and the moves of groups between shards, are in [shard-storage.md](shard-storage.md). Step 11, the tuning, is under [a light load](#a-light-load) and in [peak-rate.md](peak-rate.md).

## Decisions

| Step | Decision | Rejected |
|---|---|---|
| 1 | `control` imports `shard`, and uses its exported methods and fields. `shard` sees the node only through `host.go` | Interfaces in both directions. Recovery alone would need about 30 methods, and the rule that makes those calls safe is exclusion, which no interface expresses |
| 1 | The metadata group is an ordinary group of the first shard, whose loop is the control loop | A second implementation of a group in `control`. The first shard can later be left without data groups |
| 1 | `control.group` embeds `*shard.Group`, and adds the fields of recovery | One type, with fields that a shard must not touch |
| 2 | `wal.WAL` and `ioscheduler.Scheduler` are handles of one loop on shared state with one mutex. `ForLoop` makes another | A separate client type. The indexes take those pointers, and now need no change |
| 2 | Another loop's `Flush` posts to the flush loop, at most once at a time. A flush wakes only the loops with unsynced records | Starting flushes on any loop, which spreads the WAL's timers over the loops. It would save one handoff for each commit, so measure it in step 11 |
| 2 | Neither mutex is held during a callback. `Job.Prepare` calls `WAL.NewReader`, and the WAL's own calls of the scheduler can start a job, which would deadlock | |
| 2 | `ReadCached` pins its buffer and copies without the mutex. `GetUnsyncedBytes` reads the durable position first, since the difference of two getters can underflow | |
| 3 | The checkpoint's engine state is a protobuf message with a group table and a section for each shard. It is written at every cluster format version | A ninth optional tail. No older program opens a directory that this one has opened, so there is no old writer to keep |
| 4 | `Limiter.FindGroupInbox` is the one route to a shard. An account caches its tenant's group by metadata version, and has a queue in each inbox | Caching the inbox: the group table changes later than the metadata, when a replica is created |
| 5 | `Loop.AssertOwner` is empty in production. The simulator fails if another loop or a job of the process is running | Goroutine IDs: a real loop changes its goroutine in `PostAndRun` |
| 7 | Each shard has a `peers.Set` of the same type. A `Peer` embeds the part that all share. Statuses, requests and responses arrive on the control loop, which posts them on. A call's ID names its shard | A second implementation of `shard.Peers`. Decoding envelopes on the receiving goroutine, for the sake of 50 pings a second |
| 7 | `PrepareFrame` returns a mask of loops, and a connection has a queue for each. A frame that overtakes the status which admits its boot is tried once more, behind the control loop | Passing Raft frames through the control loop, which would serialize the shards |
| 7 | A change of a tenant's shard starts a new `Pipeline` | One for each shard: after A, B, A, the first would not know that the append to B had failed |
| 8 | `Loop.PauseSiblings` lasts until the caller's event ends. **What shards read changes only in a pause,** so the metadata, statuses, clock and conditions need no lock and no copy | `RunExclusive(func)` with published, immutable values. It would need a closure at each entry point, and a second form of each condition |
| 8 | A sibling yields between two events, not two batches. That is the interleaving that one loop has always had | Waiting for whole batches, which take 3 to 4 ms at saturation |
| 8 | The whole control tick is one pause. The shards' ticks run after it, on their loops | Summaries published by each shard. The pauses hold the loops for 1 to 3% of the time, so they would gain little |
| 8 | A recovery, or a read for one, makes each batch of each loop exclusive | Posting each callback of a recovery to the control loop |
| 8 | A fatal error stops its own shard at once, and the others at the next pause, before it is reported | A flag that each answer checks. Shards share no group, so their answers can be ordered before the error |
| 9 | Other nodes see one scheduler: the sum of the demands. A send window is divided among the shards that had bytes in flight at the last tick | A fixed division, which gives one busy group a quarter of the window |
| 10 | A further loop dialed its own Live connection, until [they shared one](#a-light-load) | A class for each shard, which c141ecf refuses in the hello |

`clearance`, `continuity` and `witness` became `rollback`, with `ContinuityMark` and `WitnessMark`. Only names changed.

## Evidence

`simulate -fingerprints` prints a hash of each seed's frames and answers. Each step was compared with its parent.

| Step | Result |
|---|---|
| `rollback` | 200 of 200 fingerprints equal |
| 1, 2, 5 | 300 of 300 equal, each |
| 3 | Not compared, since the checkpoint's size changes the disk's timing. 300 seeds pass, and the five fixtures open |
| 4 | The simulator has no server. Package tests only |
| 7 and 8 | 150 of 150 equal |
| 9 | 21 of 21 seeds with one shard equal. The scan for the largest logs now also runs on followers, and was not compared |

The first version of step 1 passed all 300 seeds and changed 73 fingerprints. The guesses were the new order within a tick, and then protobuf's text spacing, which differs between
binaries. Both were wrong. A dump of the frames showed a status that was stable too early: the move had dropped one condition of readiness. **Compare fingerprints; passing seeds do not show equality.**

`three-nodes.yaml` on 4 cores of a busy 32-core machine, for 16 s, in four alternating rounds. The later builds also have unrelated changes. The figures are the nodes' µs of CPU for each append.

| Rate | Before | Steps 1, 3, 4 and 5 | With step 2 |
|---|---|---|---|
| 48,000/s | 57.0, 57.9, 57.4, 56.9 | 57.9, 58.2, 57.5, 57.6 | 58.4, 57.6, 56.6, 57.9 |
| 12,000/s | 161, 185, 194, 169 | 192, 170, 189, 184 | 185, 185, 167, 200 |

The first rate nearly fills the cores, where larger rounds can hide a cost. The second is too noisy to show less than about 10%; its means differ by 4%.

Three loops append 1 KiB entries to one WAL on tmpfs at about 410 ns for each, and one loop at about 500 (`-bench AppendsOfSeveralLoops`).
The stress test hangs without the wake-up of appenders, and the race detector reports a removed lock and a release on the wrong loop. `TestReadCachedPinsItsBufferDuringTheCopy` fails without the pin.
A second reader found that another loop's `Flush` started nothing if a write-ahead job had submitted its records after the last request, so they stayed unsynced until the next one.
It now compares with the running flushes (`TestHandleFlushesRecordsThatWereWrittenAhead`).

**Review by another model.** The checkpoint has every field of c141ecf's. In the tick, `DetectSilence`, the retained logs and the erasure now run later, relative to the shard's steps. 18 kills within 250 ms of a start during an upgrade lost no append. After kills at each millisecond from 2 to 27 of the first start, c141ecf served the directory or refused it by its version, without a quarantine. Not tried: power loss during that start, and a comparison of the fatal stops.

**Several shards.** A third of the simulator's seeds have one shard, a third 2 to 4 on every node, and a third a different number on each. Seeds 8,210,001 to 8,212,000 pass.
The first 100 had one failure, in a checker that took a report on the wrong loop. With `-script-shards 3`, the scripts found what the seeds had not:

- At low space each shard refused its own largest logs, however small. The shards now exchange their sizes.
- One busy shard had a third of the archiver's budget.
- Two scripts miss a precondition or a timeout with 3 shards, and were left: `TestErasureWaitsForAnUploaderThatRestartsOnOlderMetadata`, and
  `TestErasuresFollowALifecycleRuleAcrossLeaderChanges`, which also fails with one shard at 4 of 6 script seeds.

`fairlog check` passed three times on nodes with 3 shards and the race detector: all faults for 60 s, all faults with an archive for 100 s, and recoveries, rollbacks and damage for 80 s.
The only race was the tick's store of an unchanged pointer that archive jobs read. The simulator cannot see a read of another shard's field, only a call of an entry point.

The first test of the schedulers' connection passed without the connection, because each shard had equal importers. It now has one or four in each.

## Measurements

**The peak.** `peak.yaml --node-cores 7` for 13 or 14 s on a 32-core AMD EPYC virtual machine, with tmpfs and loopback. Each row is one run, on a host whose steal time varied, so differences
under about 30% mean nothing. **No run passed.** The generator used 7 to 9 cores, and in some runs lagged by seconds. Both builds preceded their landing. The second has a rewrite of admission that
was unfinished, the correction of the tenant hints, and a counter of each loop's busy time.

| Build | Shards | Offered/s | Stored/s | Node cores | µs per append | Steal time | Busy time of one node's loops |
|---|---|---|---|---|---|---|---|
| First | 1 | 1,000,000 | 203,000 | 9.0 | 45 | 0 to 1% | |
| | 2 | | 301,000 | 11.9 | 40 | 1 to 5% | |
| | 3 | | 455,000 | 13.2 | 29 | 2 to 9% | |
| | 4 | | 490,000 | 12.7 | 26 | 13 to 14% | |
| Second | 4 | 1,000,000 | 135,000 | 7.9 | 58 | 3 to 21% | 46, 52, 45, 41% |
| | 4, and a first without data | | 325,000 | 15.6 | 48 | 2 to 7% | 22, 57, 55, 60, 53% |
| | 3, and a first without data | | 465,000 | 13.9 | 30 | 4 to 6% | 11, 16, **98**, 21% |
| | 1 | 600,000 | 367,000 | 9.4 | 26 | 0 to 3% | 93% |
| | 3 | | 463,000 | 14.5 | 31 | 0 to 4% | 27, **98**, 21% |
| | 3, and a first without data | | 344,000 | 13.6 | 40 | 4 to 10% | 13, 17, **98**, 27% |

- **With three data shards, all leaders of a node were in one shard,** because the choice of the first leader and that of the shard both rotated by three. `getPreferredShard` now shifts the rotation.
- With four, no loop was saturated, and appends were throttled with 5 to 13 of the 21 cores idle. The limit was then admission, the host or the generator, and not a loop.
- There are 64 pauses a second. They hold the loops for 7 to 27 ms of each second, and wait for 6 to 65 ms, the most beside a saturated loop.

The profile of one node, in the first build with 4 shards. It led few groups.

| Cost | Share of its CPU |
|---|---|
| Peer connections, with the batches that they run inline | 47% |
| All event loops | 36% |
| `State.Apply` | 24% |
| Of that, decoding each envelope again, because the tenant hints had 32 bits for IDs of 36. Since corrected | 8% |
| System calls: the WAL's writes 11%, socket reads 9% | 21% |
| The Go scheduler | 9% |
| Flat: CRC 5%, the key memtable's buckets 4%, `memmove` 4%, prefetches 2%, `madvise` 2%, SipHash 2% | |

**A light load.** `peak.yaml --scale 0.012`, which is 12,000/s, with three nodes and the generator on 8 cores, for 9 s, alternately. The last pair had 5% steal time.

| Shards | Cores of all nodes | p50, ms | p99, ms |
|---|---|---|---|
| 1 | 4.3, 4.4, 4.0 | 0.9, 1.1, 1.7 | 3.4, 3.5, 7.8 |
| 4 | 5.5, 5.5, 5.3 | 1.1, 1.0, 1.3 | 3.9, 4.1, 7.4 |

Four shards cost 25 to 32% more CPU, so they miss the goal of no cost at a light load.

## The limit of the peak

`peak.yaml --node-cores 7` on 32 cores, as above. Temporary counters gave each loop's busy time, its events of over 3 ms, and each flush's write time and wait for the loop.
**It still fails: three nodes store 750,000 to 800,000/s, and 887,000 in the best second, and the p99 passes 20 ms between 450,000 and 750,000/s.**

The default admission of this section's runs was [the rewrite](admission.md) at f31a2efa, which has since been removed. With the delay windows, 0ab7cbdb ran the whole workload with 5 shards, alternately with c141ecf, on touched memory:

| Build | Stored/s | µs of CPU per append | p50, ms | Most steal time |
|---|---|---|---|---|
| c141ecf | 233,000, 269,000, 263,000 | 32.6, 29.9, 30.3 | Infinite | 12, 3, 0% |
| 0ab7cbdb | 733,000, 752,000, 685,000 | 22.0, 21.7, 23.8 | 1,761, 3,801, 181 | 7, 21, 6% |

Both refuse the rest, so the p99 is infinite. The nodes use 16 of their 21 cores, and c141ecf's use 8. Every answer that was checked was right.

**The first limit was the virtual machine's untouched memory.** Its host backs a page at the first access. Touching 110 GiB took 32 cores 26 to 31 s, which is about 30 µs for each page.
The WAL holds about 5 s of appends, so on tmpfs it grows by gigabytes. `pwrite` had 21% of the nodes' profile, a flush took up to 11 ms, and its node took about 400,000 appends/s while cores were idle.
A growing heap stalled the loops too. Admission read those stalls as a full disk. Each row is one run with 4 shards and a ramp to 1,000,000/s in 8 or 10 s.

| Memory | Admission | Best second | Also |
|---|---|---|---|
| Untouched, the machine's first run | Default | 260,000/s | Refusals from the third second |
| Partly touched, by earlier runs | None | 601,000 to 835,000/s in five configurations | Each fell to between 193,000 and 398,000/s afterwards |
| Untouched; a job writes zeros to each new segment | None | 480,000/s | Flushes were short, but the processors were full. Not kept |
| Touched | None | 746,000/s; 847,000 without inline batches | `pwrite` has under 7% |
| Touched | Default | 847,000/s, without inline batches | A p99 of 9 ms at 546,000/s, and 27 at 747,000/s |

**The second was the control loop.** Every flush starts and ends there, behind the batches of its data groups: near 700,000/s a flush waited 0.4 ms for it, against 0.08 without them.
Since de0358b3, the first of five or more shards has no data groups. Three alternating runs at 750,000/s with 5 shards, default admission and touched memory, scored from 6 to 10 s, with up to 3% steal time:

| Build | Stored/s | p50, ms | p99, ms | Refused | Peak RSS, MiB |
|---|---|---|---|---|---|
| Data groups in all five | 567,000, 712,000, 750,000 | 420, 63, 5.5 | Infinite, 4,096, 135 | 292,832, 15,356, 0 | 1,200, 1,100, 926 |
| In four | 750,000, 747,000, 750,000 | 4.6, 4.3, 3.8 | 89, 114, 97 | 0 | 701, 746, 734 |
| Also no inline batch after one of 100 µs: 236fce55, removed by be2a80f9 | 751,000, 744,000, 749,000 | 4.5, 4.0, 3.9 | 100, 61, 100 | 0 | 730, 693, 770 |

Three single pairs had suggested the last change. The threshold of five shards is an estimate: at 800,000/s four data loops are 60 to 89% busy, so three would be full.
The simulator's seeds have at most four shards. One script has five, and seeds 9,300,001 to 9,300,300 passed with the maximum raised to six.

**The third is the processors.** An append costs 22 to 24 µs, so 1,000,000/s would need all 21 cores, and queues form from about 18. That needs 17 µs or less.
The profile is flat: system calls 18%, `memmove` 7%, prefetches 7%, checksums 4%. At 750,000/s single seconds have a p99 of 25 to 150 ms. The cause of the slow ones was not traced.

The only two runs that were scored from 10 s on had up to 49% and 37% steal time. Of 500,000/s they stored 250,000, with a p99 of 26 to 71 ms before the steal time rose, and of 1,000,000/s 688,000.

Wrong guesses, with one run each: the collector (`GOGC=800` was no better), the generator on the nodes' cores (pinning it changed nothing), and too few streams (12 clients had the same knee).
The WAL's mutex was contended on untouched memory, and was not profiled again.

**A light load,** 12,000/s as above, in three alternating runs of 7 s. The last two rows include 236fce55.

| Shards | µs per append | p50, ms | p99, ms |
|---|---|---|---|
| 1, before de0358b3 | 363, 354, 346 | 1.0, 0.8, 0.7 | 3.6, 3.2, 2.7 |
| 1 | 359, 360, 345 | 0.9, 0.9, 0.7 | 3.5, 3.5, 2.8 |
| 5 | 423, 385, 402 | 0.6, 0.5, 0.6 | 2.5, 2.1, 2.3 |

Five shards cost 7 to 18% more CPU there, and have a lower latency.

## A light load

The runs above had too few cores to show the cost. With 7 cores for each node, five shards took twice the CPU time of one at 50,000/s. Each shard ran its own rounds without pause,
and a round costs three nodes about 900 µs on this virtual machine, nearly all in thread wake-ups and system calls.

`peak.yaml --scale ... --node-cores 7` for 4 s on 32 cores. Each cell has µs of CPU per append, then p50 and p99 in ms. The first three rows are the worse of two alternating runs on one host, and the last two are single runs on another.

| Build | Shards | 3,000/s | 12,000/s | 50,000/s |
|---|---|---|---|---|
| 2c5a5ba7 | 1 | 964; 1.0, 3.0 | 412; 1.3, 3.9 | 125; 2.1, 6.0 |
| 2c5a5ba7 | 5 | 1,010; 0.8, 2.0 | 646; 0.9, 2.2 | 270; 1.0, 2.9 |
| aeb4ae12: a flush starts and ends without waking another loop's thread | 5 | 1,030; 0.8, 2.3 | 634; 0.9, 2.1 | 273; 1.0, 2.9 |
| 933c507d | 1 | 909; 0.9, 2.7 | 406; 1.2, 3.3 | 125; 2.2, 6.0 |
| 933c507d | 5 | 853; 0.7, 1.9 | 462; 1.1, 3.1 | 169; 1.7, 4.1 |

**The guess that the two extra handoffs of each flush were the cost was wrong:** aeb4ae12 gained nothing. The cost was the number of rounds, frames and flushes. 933c507d has three parts, which work only together:

- One round clock for the node. Shards that wait for a round start it together.
- One Live connection for all shards, so a round is one write and one read. That also removed the further connections' code.
- `eventloop.Dispatch`. The goroutine that brings work runs each idle loop whose batches are short, and wakes the writers and starts the flush after the last. Loops with long batches run in parallel.

Five shards now cost 6% less than one at 3,000/s, but **14% more at 12,000/s and 35% more at 50,000/s,** against 57 and 116% before. Their latency is lower at each rate, because they still complete more rounds.
With three nodes on 6 cores they cost 6 to 10% more at 12,000/s, and the same at 8,000/s.

| Not kept | Result |
|---|---|
| A limit of 40 or 300 µs for a short batch, instead of 100 | Within 5% at each rate |
| A round ends when each of its shards has committed, not the first | 381 and 411 µs at 8,000/s on 6 cores, against 331 and 369, and a higher latency. Not committed |
| Spacing each shard's own rounds | By arithmetic, the rounds of one shard at 12,000/s need 2.8 ms between them. Not built |

The shared connection has a price near the peak: at 700,000/s the median was 5.6 ms against 3.7, for 6% less CPU time, in one run each.

## The default

The loops take about a third of a node's CPU time, so a node has one data shard for every two cores, from 4 cores on, and at most 8. Each shard has minimums of memory, so it also needs 256 MiB of the limit.
Only 1 and 5 shards were measured on 7 cores; the other counts follow from that ratio. A local cluster passes each node the count for its share of the cores, because it raises `GOMAXPROCS` to 8.

A node hands off leaderships from its busiest shard first. Nodes with equal shard counts assign groups alike, so that also evens the receiver's shards. Nothing swaps leaderships between nodes whose totals are even.

## What is open

- With two to four shards, the first has data groups, so a flush waits for its batch. With more, it still counts in the budgets that are divided equally.
- A pause stops every shard until the longest running event ends, so shards do not yet confine a long event.
- A shard that waits for the WAL backlog of the others gets no wake-up when it ends, only its next tick.
- Each shard has its own link window, and its own allowance of one large page. Their minimums multiply by the number of shards.
- Beyond the capacity the stored rate fell, [partly because of the WAL and the generator](peak-rate.md#changes). It can still fall, and the generator lags by seconds. A client whose buffer fills with the appends of one slow node may idle the others; that was not traced.
- A ramp from zero to 750,000/s in 5 s has a p99 of 90 to 170 ms in its first second. One to 1,000,000/s in 10 s has 2 to 4 ms. Admission is the likely cause.
