# Shards: the structure before the second loop

## Problem

One event loop caps three nodes at 300,000 to 600,000 appends/s with most cores idle. [The prototype](engine.md#shards) showed that two engines in a process store 600,000/s.
Real shards could not be built on `node.Node`: its 140 methods in 38 files joined the data plane to membership, checkpoints and recovery, and any of them could read any group.

The design is several loops over one WAL. Engines with a WAL each would need no new locks, but have several fsync streams on one disk, I/O schedulers that see each other as delay,
and several identities to confirm and recover. It takes twelve steps. **Steps 1 to 5 are built. A node still runs one shard on one loop, so nothing is faster yet.**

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

`clearance`, `continuity` and `witness` became `rollback`, with `ContinuityMark` and `WitnessMark`. Only names changed.

## Evidence

`simulate -fingerprints` prints a hash of each seed's frames and answers. Each step was compared with its parent.

| Step | Result |
|---|---|
| `rollback` | 200 of 200 fingerprints equal |
| 1, 2, 5 | 300 of 300 equal, each |
| 3 | Not compared, since the checkpoint's size changes the disk's timing. 300 seeds pass, and the five fixtures open |
| 4 | The simulator has no server. Package tests only |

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
It now compares with the running flushes (`TestHandleFlushesRecordsThatWereWrittenAhead`). No node has a second loop yet.

**Review by another model.** The checkpoint has every field of c141ecf's. In the tick, `DetectSilence`, the retained logs and the erasure now run later, relative to the shard's steps. 18 kills within 250 ms of a start during an upgrade lost no append. After kills at each millisecond from 2 to 27 of the first start, c141ecf served the directory or refused it by its version, without a quarantine. Not tried: power loss during that start, and a comparison of the fatal stops.

## What steps 6 to 12 need

`Node.getOnlyShard` panics with more than one shard, so its callers are a checklist. The loops over `n.shards` and `n.groups` in `control` are correct for several shards, but only under exclusion.

### 6. Several index sets over one WAL

- `storage.Store` has one `Logs` and one `Keys`. It needs a list, with a directory and a pair of manifests each; the first keeps today's paths. Pass each `WAL.ForLoop` and `Scheduler.ForLoop`.
- `startCheckpoint`, `NeedsFlush`, `IsRangeLive` in `reclaimSegments`, erasure, the scrub and the space accounting must visit every set. So must `control/erasure.go`, `control/report.go` and `GetMaxPageBytes`, which read `store.Logs`.
- `shard.Disk` is still the `Store`. Each shard needs an adapter: `RequestCheckpoint` posts to the control loop and back, `IsCheckpointBehind` asks its own indexes, `GetIOScheduler` returns its handle, and `GetStalledReadAge` is published.
- `logcopy.Config` and `archiver.Config` take the whole `Store`. Give them the index set, the WAL handle and that adapter.
- `archiver.Service` holds both the uploads of groups and the catalog and location. `getCatalogArchiver` marks the uses of the latter; only the first shard's service may run them, and the others need its probe's result.
- `addGroup` always chooses shard 0. The create record must store the choice as a further field, because a replay must repeat it. `addPlaceholderGroup` after `detachLogs` must keep the group's shard, which has its logs. A group that returns to a node must return to the shard that retains its logs.
- `planner.markSparseTables` compares one store's live bytes with whole segments, and would compact for no reason. `findLargeLogBytes` sees one shard's logs.

### 7. Frames and calls by group

- `peers.Set` is one object on the control loop. Split it: statuses, the witness exchange, silence and `Peer.Status` stay; outboxes, pending calls, pages, `Peer.Window`, `Link` and the byte counts go to an implementation of `shard.Peers` for each shard.
  A status must be published as an immutable value. `StartTransfer` increments `Status.LeaderCount` of a peer, which must then go through the host.
- `PrepareFrame` must split a frame by `GetShardIndex`, which is safe for concurrent use, and scan with that shard's `Indexes`. `AcceptFrame` must run on delivery, ordered with `HandleAdmittedBoot`.
- `HandleMessage` and `HandleRequest` already take one group. `control/call.go` keeps the calls that span shards. `handleSilence`, `HandleDisconnect` and `HandlePeerStatus` become posts.
- `Host.AdvanceMarks` takes each shard's own position, so `ContinuityMark.Advance` and `AdvanceOwnMark` must become atomic maxima.
- `shardHost` reads the control plane directly. `Conditions` must be published values, `MetadataClient` must post both ways, and `Stop` must set a flag that every shard checks before its next answer. `clock.Clock` is called by the leaders of every shard.
- A stream's `nodeapi.Pipeline` would be shared by two loops while its tenant moves between shards. Replace it by a zero value when `Account.FindInbox` changes.

### 8. Exclusion and serial recovery

- Add `RunExclusive`, and let the simulator's `AssertOwner` accept it. It is needed for a metadata change, `CaptureState`, clearance, boot admission, the creation and deletion of replicas, and every recovery step.
- `runTick` calls `Shard.Tick` and `TickStalls`, and `finishBatch` serves only the first shard. Each other shard needs its own timer, and a batch hook of `RunBatch` and `SendFrames`.
- The rest of the tick reads every group: `tickClock`, `tickMembership`, `tickRetainedLogs`, `tickErasure`, `tickBalance`, `findPinnedPositions`, and so do reports. Start by running it exclusively, measure the wait, and publish summaries for the parts that matter.
- Recovery callbacks run on the loop of their index or copy. `newSourceCopy` and `checkAdoptions` pass one `Indexes` for the logs of all groups, and need a lookup by log ID such as `findLogShard`.
- `GetReport` takes the leaders' and the archiver's parts from one shard. Rankings, histograms and counts need merging, as do usage periods, which each shard passes to the sink.
- In the simulator, `process.addLoop` gives a shard its loop. `getShard` must take a tenant, and clients must post to that shard's loop. Each shard needs its own random source.

### 9. Schedulers and budgets

- The scheduler's outputs in a status come from `getOnlyShard`. Shards must exchange them as neighbors do, and share each peer's grant.
- Divide by the number of shards: `MaxLogMemoryBytes`, a peer's `SendWindowBytes`, the minimum windows, the link window, catch-up, copy and upload budgets, and the indexes' caches. `MaxUnsyncedBytes` applies to the shared WAL and is not divided.
- A shard that waits for a backlog of other shards gets no wake-up when it ends, only its next tick.

### 10 to 12

- 10: `node.New` takes loops from `Runner.NewSibling`, which shares the clock. The daemon must run and stop each. `Limiter.SubmitAppends` runs each idle shard on the caller's goroutine, one after another; post to all but the last.
  A checkpoint with more shards than the node runs is refused without a quarantine, so a lower `--shards` needs step 12.
- 11: the constants (384 MiB between checkpoints, 2 GiB pinned, the 96 MiB receive window), the alignment of rounds, and the CPU per append. `WAL.Append` copies under the mutex; `AppendShared` does not.
- 12: copy a group's logs to its new shard at a start, and change its row in the group table with a checkpoint after each group.
