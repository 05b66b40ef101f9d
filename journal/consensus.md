# Consensus and the slow leader

## Problem

A commit needs any two of three disks. etcd raft v3.7.0 with `AsyncStorageWrites` commits without the leader's disk, but three things stand
between that and a 20 ms answer beside a 150 ms disk:

- It applies only up to the leader's own stable index.
- It sends `MsgVote` before the candidate's term is durable, so a node can lead one term twice.
- It pushes appends itself. Its window is fixed per follower, `Storage.Entries` runs inside `Step`, and `Propose` copies each payload.

## Options

Only the last option was built. The others were rejected from the library's source, so they have no numbers.

| Option | For | Against |
|---|---|---|
| Answer from the commit index, apply later | Keeps the library's contract | Keys, offsets and reads would need a second, committed but unapplied view. Memory follows the slow disk |
| Let raft send, and delay its messages in a per-peer queue | No own sender | The window is per follower, not per disk: 16 groups × 32 MiB. `Entries` does not say which follower asks, so a disk read can be neither paced nor prefetched for it |
| Fork the library for a pull API | Clean | A fork to maintain |
| **Give raft entries without payloads, report them as stored at once, and build appends outside it** | No payload copy, no disk read in `Step`, windows per disk, one applied state | Departs from the documented contract, so the simulator must carry the proof. Raft still builds about one discarded message per acknowledgment |

Reporting an entry as stored is safe because everything that *promises* storage is held until the WAL has synced: acknowledgments (the leader's own
too), votes and vote requests. A checkpoint waits for the WAL, so it never passes the durable log. `internal/replica` has a test for each behavior above.

Two things came free. An advance of the commit index alone sends no message and writes nothing, because the next append or heartbeat carries it and each entry
record stores it. And followers are never ticked: the replica has its own election timer, which made runs reproducible, since raft's draws from `crypto/rand`.

## Measurements

Three nodes with each fsync delayed by 150 ms from outside the process:

| Delayed | Fastest acknowledgment | Slowest |
|---|---|---|
| Any two nodes | 153.2 ms | 313.3 ms |
| Any one, the leader included | 0.78 ms | 14.5 ms |

Raft's own cost, from a profile of 12 nodes at 300,000 writes/s with a 500 µs proposal interval: `Step` 3.7% and `Ready` 3.3% of node CPU.

## Handoff

Since a slow leader answers at full speed, the handoff is not urgent. It starts after 500 ms of slowness, or at 48 MiB unsynced ([credits.md](credits.md#a-stalled-leader-under-fast-imports)), one group per 50 ms, and only if both followers
are healthy: the successor's quorum cannot include the slow disk. It shows as one second with a p99 of 22 to 26 ms against 15 to 19 ms on modelled disks.

## Catch-up

The first version fed every lagging group from disk at once. In `failover.yaml` (100 MB/s disks) a 5 s outage left 144 MB of lag per leader, which drained
at 6 MB/s: the paced reads, 24 MB/s, also had to carry all *new* entries of every group until the last one had finished. The next fault then hit
groups that still had a lagging replica. One run each, on a busy host:

| | Longest outage | Capacity after / before |
|---|---|---|
| All groups at once, paced, 16 MiB of WAL in memory | 2,207 ms (1,556 ms on a quiet host) | 0.63 (0.64) |
| Two groups at a time; unpaced if a quorum needs it; up to 160 MiB kept in memory for a lagging follower | 903 ms | 1.40 |

The three changes, and overlapping flushes, went in together, so their separate gains are unknown.

## Wrong guesses

- The first leader of a group was chosen by its position among the sorted replica IDs. Placement rotates those IDs too, and the two rotations
  cancelled: one node led every group. The choice now uses node IDs.
- A leader with a slow disk was expected to need a fast handoff. It does not, and an eager one turns each stall of a shared host into a storm of elections.
