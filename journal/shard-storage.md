# Shards: indexes over one WAL, and moving groups between shards

## Problem

[Shards](shards.md) need an offset index and a key index for each loop, over one WAL. An upgraded node has all its logs in one such set. It can hold
terabytes, so its start cannot wait for a copy, and its disk need not have room for two. A node whose shard count falls must start too.

## Several index sets

| Decision | Reason, or what was rejected |
|---|---|
| One checkpoint file has every shard's manifests. The capture, the commit, reclamation and each step of an erasure pause all loops | One cut makes a move between shards atomic. The flushes themselves run on the shards' loops |
| A checkpoint's callback runs in that pause | Posting it to the shard would let the next capture precede it, which no caller expected |
| The create record does not store a group's shard | The plan required it. But a replay starts from a checkpoint that has nothing of that replica, so any choice is valid |
| A sort's run spans the same part of the WAL as with one shard, and the WAL's cache has the highest limit of all handles | Dividing the span too makes data files N² times smaller. Adding the limits keeps the same bytes N times |
| Each planner publishes its tables' share of their segments | Alone, each of four shards sees a quarter in use, and compacts full segments |
| Half of the key memory is divided equally, and half by key count | An equal share leaves an upgraded node 1/N of its filters until its groups have moved |
| Only the first shard's archiver probes the bucket and announces the location. The tick copies its results | Each shard could miss its node's announcement if another node replaced it within a tick |
| The archive's budgets are divided among the shards that have work | A fixed share came first. With three shards and one busy group, evictions fell behind, and a scripted test failed |
| With a multiple of three shards, each round of groups is shifted by one shard | With `ID mod 3`, all leaderships of a node fell into one shard: its loops were 98, 24 and 23% busy |

## Spreading an upgraded node

Only the last option was built. The sizes of the others are estimates.

| Option | Why not |
|---|---|
| Copy at the start | The start waits for the data |
| Assign sets to loops freely | It covers a lower count, but an upgraded node has one set |
| Split the manifest, and share the files | No copy, and about 300 lines. But erasure and hole punching clear the ranges that one set does not use, so a mistake destroys another's records. Shared files would have to be compacted instead, and each is freed only after the last set has passed it, which can take two copies |
| Leave old records in the first set, and add new ones to the group's shard | Every key lookup would need two loops until the old keys have expired |
| Delete the replica, and refill it from its peers | Almost no code, but the group has two copies meanwhile, and a sole voter has none |
| Add groups and move tenants | It changes the cluster for one node's sake, and the old groups stay in one shard |
| Copy a snapshot locally, and hold the group's entries during a last round | Each group would commit without this replica for two checkpoints, and not at all if two nodes did so at once |
| **Copy a snapshot locally, and apply the later entries a second time** | About 450 lines. The target is a follower of its own node, so records, keys, streams, trims and staged chunks take the existing path |

The switch restarts the replica in memory (`Replica.Rehost`), so no object is shared with callbacks that are still due on the old loop.
Surplus shards keep their loops, which are only goroutines, and the same mechanism empties them.

The costs: a moved group is written once more, and its drop starts an erasure in the source. Applying the end of the queue pauses all loops, for at most 4 MiB of entries.

The queue first held up to 32 MiB of payloads, and an overflow started another copy, at most once a second. A group above about 32 MB/s therefore never moved.
It now holds WAL locations, and the target's loop reads and applies them in steps of 1 MiB.
A tenant can then be created, sorted and dropped in the target long after the source has dropped it, so an erasure waits for the queue to pass the deletion.

## What failed

- **Leadership ping-pong.** The first version looked at the role in each tick. Two nodes that moved one group, or a node that was leaving it, handed the leadership back between two ticks, without end.
  3 of 2,000 seeds found it. A delay between transfers could cure only the first case. The end of a leadership now starts the switch.
- **Slow reads.** A source that does not lead refuses a snapshot's fetch after 500 ms, so that the follower turns to the leader. That also ended local copies. A test that stalled reads for another purpose showed it.
- **Pauses.** Every cancellation was followed by four times its duration, and one seed did not come to rest. Only a failed copy is now.
- **A data race.** The tick stored the same archive pointer into each shard while jobs read it. The simulator cannot see that; the race detector did, in the first run.
- **A healthy directory was quarantined.** A checkpoint omits an empty surplus shard, but `removed_groups` named that shard until the next tick, and the start took this for damage. Found by reading.
- **Incomplete usage was not marked.** The switch follows a leader transfer, and forgot the coverage that must be withdrawn if the successor fails within 600 ms. Found by reading.
- **Memory of copies.** Each shard always admitted one tenant move and one snapshot, of up to 32 MiB each. Six shards held 192 MiB of snapshot pages under a limit of 256 MiB. Both budgets are now the node's.
- Tests of erasure with crashes still passed when the erasure ignored the other shards' indexes, since those always finished first. A test now fails their writes.

## Evidence

A third of the simulator's seeds change each node's shard count at every boot, and a run must end with balanced shards. The seeds 3,000 to 4,999 pass, with 2,223 moves.
`fairlog check` passed for 120 s with all faults, an archive, the race detector and 1 to 4 shards drawn at each start: 59 moves and no race.

Three nodes of c141ecf were killed in turn and restarted with four shards, at 20,000 appends/s of 1 KB in 16 groups, on tmpfs and 8 cores with up to 16% steal time. This is one run, without a control.
Each node moved 12 groups of about 25 to 60 MB, in 0.15 to 0.66 s each. No append was refused or lost. The p99 was 8.0 ms, and 14.7 ms in the worst 5 s, against 5.0 before the first kill. The longest outage was 72 ms, at a kill.
Not measured: a real disk, and groups of gigabytes.

A second model then tested the moves. Three nodes of c141ecf were restarted in turn with four shards, and then with one, at 43 MB/s in each of three groups (8 KB records, tmpfs, 8 cores, one run).
All 12 moves needed one copy and 0.6 to 1.1 s. Only the kills failed appends, none was lost, and the p99 of a 5 s window with moves was up to 29 ms, against 11 to 19 without.
A temporary build moved groups without pause for 10 s after each boot, and read nearly every queue from the WAL. In 300 seeds it made 61,000 moves. The one failure was the final scan, which counts a read that a move interrupts as a retry.
Nearly 600 scripted cases of recovery, archive, erasure and tenant moves passed with that build; about 40 failed an expectation of their script, such as a fixed leader, and no check of the model. Not all of those were traced.
Five runs of `fairlog check` passed, for 780 s with 1 to 4 shards drawn at each start: four with the race detector, and one of those with that build.
At 64 MB/s, 26 kills with changing shard counts interrupted 6 of 38 moves, and no append failed or was lost.

A fatal error stops its own shard at once, and the others after the control loop's next pause. They can answer in between, as they could have just before the error was found.

There is no fixture with several shards yet, because format version 4 can still change.
