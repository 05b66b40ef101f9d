# Repairing damaged appends

## Problem

Any damage found at runtime quarantined the whole data directory, and nothing looked for damage. Two flipped bits in
different records on two nodes could therefore stop a group although every record had a valid copy.

`TestTwoNodesWithDamagedRecordsRepairEachOtherAndRebuildTheThird` flips one bit on each of two nodes and wipes the third.
Before this change (the same test without its scrub flag and repair counts), the cluster was not ready at the test's 60 s
timeout. Now the whole test takes 6.5 s, most of it spent waiting for two checkpoints before the damage.

## Options

Only the last was built. The others were rejected by reasoning, not by measurement.

| Option | For | Against |
|---|---|---|
| Overwrite the damaged bytes | No new file. It would also heal the Raft entry | It rewrites a block that holds synced neighbors, which the WAL never does. A torn write or a wrong position damages valid data |
| Copy the file, correct it, rename it | Atomic | 32 MiB to 1 GiB of I/O and space for one bit. Impossible for the open segment |
| Append the copy to the WAL and redirect the index | No new file type | Tables hold contiguous ranges, and the first table wins. A redirect needs an override list in the manifest, with its own liveness, and pins a 32 MiB segment |
| **A patch file named by log ID and offset** | Touches no existing byte and no manifest. Opened only after a verification has failed, so the hot path does no more work | One file and two syncs for each append. Reads of that range stay on the slower path until compaction |

Committed appends never change and log IDs are never reused, so a patch cannot become stale, and losing one costs only another
fetch. It needs no checksum of its own: it must pass the same verification against the index as the original.

The name does not use the WAL position, because compaction moves the append, or the incarnation, because a crash can reassign it.

## Decisions

- **Compaction copies unrepaired damage.** Failing instead would repeat up to 1 GiB of I/O every 3 s and keep the table's segments
  for as long as no valid copy exists. The copy still fails verification, and the patch applies at the new position too.
- **A read does not wait for the repair.** It returns the appends before the damage, or a refusal. Two nodes that ask each other
  for the same append therefore cannot deadlock, and no request is held.
- **A failed read walks the index again.** A damaged envelope does not tell where the next append starts. With the index, one read
  reports every damaged append in its range, and the scrub steps over damage that has no valid copy.
- **Recovery starts at the checkpoint's frame.** It used to verify from the start of that frame's segment, up to 32 MiB earlier. In
  a small cluster that is all of the data, so a restart would have quarantined a node for an append that it had already repaired.
- **The scrub is an ordinary read** of weight 1, so it shares verification, pacing and repair with clients' reads. Its rate is the
  disk space in use divided by the period. That overstates the live data, so a pass ends early.
- **It starts at a random record** instead of storing a cursor. A random log would not do: with one large log among hundreds of
  small ones, almost every boot would enter the large log at its first offset.

## Measurements

Three processes on tmpfs, on a busy host, with `--scrub-period 60s`. One log of 200 MB in appends of 8.4 MB. Before each row, two more
appends were damaged on each running node, different ones on each. One run.

| Step | Result |
|---|---|
| `fairlog read` of the log | Equal to the input, in 1.53 s with 2 repairs on the leader. 0.65 to 0.72 s without unrepaired damage on the leader |
| `fairlog tail --from-start` | Equal to the input, in 0.97 s with 2 repairs on the leader |
| No reads | The scrub had repaired the other 14 appends after 18.9 s. No node was quarantined |
| From detection to a durable patch of 8.4 MB | 38 and 68 ms in the first two repairs. The node polls for damage every 50 ms |

`TestRepairsConvergeUnderCrashesPartitionsAndMoves` passed with 200 seeds. The effect of the scrub on commit latency was not measured.
At the default period it verifies 1.7 MB/s for each TB, and reads more than that where small appends are still scattered in the WAL.

## What failed

- The first scrub waited until it had earned a whole step of 256 KiB. A key index of 8 KiB earns that in 32 periods, which
  `TestScrubQuarantinesADamagedIndex` showed. A step now starts at 4 KiB of budget and leaves a debt.
- The first run of the measurement above never ended. Its three flips, 4,000 records apart, fell into one bulk append on all three
  nodes. The unit of repair is the append, so that one had no valid copy: each node logged the error, and the tail waited. Merging
  the copies bytewise would have recovered it, and was not built.
- An unreadable sector (`EIO`) was at first only refused and logged. The leader then refused that range for good although two
  replicas had it, the compaction of its segment failed at each retry, and no metric showed it. A failed read is now repeated block
  by block, and the appends of a block that fails again are repaired. Two simpler rules were rejected without being built. Compaction
  that copies the zeros, as it copies corrupt bytes, would destroy a copy that a temporary error only hides. Counting these appends
  toward the quarantine would let a read outage on two nodes stop their groups. It was tested with injected errors, not on a failing disk.

## Not covered

- An unreadable sector (`EIO`) in an index is refused and logged, not repaired.
- A damaged index still costs the whole directory, and the scrub now finds such damage on its own schedule.
- An append that is damaged on every replica blocks snapshots and moves of its log until it is trimmed.
