# A recovery of the metadata lost a move that only the target's lost leader had saved

Predicted in [the fix for down zones](metadata-recovery-exempts-down-zones.md), and reproduced in the simulator. It needed three lost disks.

**Symptom.** Zone c is down. A tenant moves from a group on the metadata's nodes to another group, whose running follower receives Raft entries but no metadata.
The target acknowledges two appends. The two metadata members and the target's leader lose their disks. Every intact node runs for `node recover`, which kept 3 of 5 appends.

**Cause.** A follower acknowledges entries whatever metadata it has, and the move waited for the leader's checkpoint alone.
No surviving metadata had the move, and the log search does not cover a source that is rebuilt too.

| Option | Verdict, from reading unless it was chosen |
|---|---|
| A log takes entries only once a majority of its group has saved its metadata | Chosen. Only the move waits, while its source serves. Each status has the ID counter of the sender's checkpoint |
| The log search also covers rebuilt sources | Every tenant of a rebuilt group waits for every other group. [An earlier attempt](lost-move-erases-intact-log.md) was dropped for that. It does nothing for restores |
| A follower acknowledges no entry whose metadata it has not saved | It would also cover the limit below. But acknowledgments are in log order, so every tenant's payments would wait behind that entry for a checkpoint, or for a metadata fetch that fails |
| The entry carries the metadata | A recovery would have to merge fragments of a lost history, with their IDs, epochs and shares, from every group's log |

The check also applies to committed moves, which were exempt although a recovery commits moves that have not started. It is skipped once the target log exists, so a sealed tenant does not wait after a failover.
It replaced `HasSavedMove` in three interfaces.

**The same kind.**

| Metadata | Finding |
|---|---|
| The end of a restore | The same hole, and unreported. The tenant was restoring again after the recovery, and a recovery of its group drops such a log. Nodes now save the end at once, and the tenant's requests wait until a majority has, for as long as during an election. The check is skipped once the log has grown |
| A tenant's creation | No append is lost: the log returns as `recovered-ID`, without its name and settings. A wait would delay each new tenant's first payment by a checkpoint |
| A group's addition | No hole: a node saves the metadata before it creates its replica |

A first version refused those requests, so an append right after a restore failed in `TestSuspendedRetentionStopsOnlyItsTenantBeforeADiskIsLow`.
Keeping the active log of an unfinished restore in the salvage was rejected. The repeated restore would end beyond its archive, and advise the tenant's deletion.

**Cost.** A move starts after the slower of two checkpoints instead of the leader's. A restore causes checkpoints on every node while tenants finish.
On three local nodes with 8 groups and no load, alternately with 97e72d84: a restore of 300 tenants of 20 KB took 0.84, 0.62 and 0.65 s against 0.65, 0.46 and 0.56 s.
`tenant move` of one took 0.29 to 0.30 s against 0.28 to 0.32 s. The effect of those checkpoints on other tenants' latency was not measured.

**Limits.** The majority that has saved the metadata can differ from the one that acknowledges an append. If both of its disks are lost with the metadata group, the third replica's appends are dropped, unless another node has saved it.
That is not inherent: the group has lost its quorum, but its survivor has the appends. It is fixed [for moves](#a-move-that-only-a-log-shows) and [for restores](#a-restore-that-only-a-log-shows).
A review corrected the claim about the third option. In both tests the two lost members acknowledge the appends by themselves, so a survivor that delays its acknowledgment changes nothing.
It would only ensure that every acknowledging disk has the metadata, and a group without its other follower would then wait for the metadata group. It was not built or measured.
Only the recovery can keep those appends.
Awaiting all voters would stop moves beside any down node. A node of c141ecf reports no checkpoints and counts as having saved everything, so the hole remains in a group until its nodes are upgraded.

**Tests.** `recovery_unsaved_metadata_test.go`, and `TestCommittedMoveWaitsForSavedMetadataUnlessItsLogExists`. With only the leader's checkpoint awaited, the two tests of moves and both cases of the restore fail.

**Review by another model.** No new outage on processes: 300 restored tenants that had not grown were readable after a restore beside a down node, a failover, a restart of only two nodes, and a refill.
Moves ended beside a down node and during a refill. Restores and moves also worked in a group of one upgraded node and one of c141ecf.
A restored log that has not grown is checked again by each new leader, from the checkpoints that the nodes have loaded (`TestRestoredTenantServesAfterRestartsBesideADownVoter`).
In the simulator it was readable beside a down and a full voter, and on a recovery's single voter.
With one node down and fsyncs of 300 ms on another, the first appends to 16 restored tenants took 2.7 s against 0.75 s in 97e72d84, and none failed. With 50 ms they took 0.57 against 0.30 s.
Moves took 10.1 and 6.8 s against 9.3 and 6.4 s at 300 ms. Each is one run on a busy machine.

## A move that only a log shows

The recovery of the metadata group already needs a report from every intact node, so it needs no search. Each report lists the complete logs whose IDs its node's metadata has not allocated.
An activated target proves that its move was final. If the tenant's listed group has no quorum, the recovery completes that move, and the result equals metadata that was saved in time. No other tenant waits.
`TestRecoveryKeepsAMovedLogWhoseSurvivorLacksTheMove` keeps 5 of 5 appends instead of 3, and `TestRecoveryKeepsALogWhoseSurvivorLacksThreeMoves` 9 of 9.

| Rejected by reading | Why |
|---|---|
| Listing the move as unfinished, so that the source's recovery copies the target | It omits the target's unapplied entries, and a recovery of the target that comes first starts the move again |
| Completing the moves out of groups with a quorum too | The log search covers those, also beside nodes of c141ecf |

**Limits.** As before, the target is dropped if an epoch that the metadata lacks can precede it: after a lost or unfinished recovery, or a lost restore. So is one whose activation no running replica has applied.
The loss is reported in each case.

## A restore that only a log shows

An activated log proves that its restore was complete. If the metadata was recovered too, the group's recovery ends that restore by the command that adopts an archive's lost epochs, and then salvages the log like any other.

| The catalog | Result |
|---|---|
| Has the end of the restore | The tenant adopts it, now also if the bucket lacks the log. That epoch no longer counts as discarding records, which had dropped a log that was trimmed or evicted beyond the restore's end |
| Lacks it | Nothing has the offset of that end. The epoch starts at offset 0, so the tenant keeps every record, is listed from offset 0, and accepts no earlier position. It takes the ID of the epoch in the log's chain, if there is one |

In the second case a repeated restore succeeds only if the log equals the archive's. Otherwise its error no longer advises the deletion of the tenant, whose log can have later appends.

Recording the offset of the activation in each log's descriptor would keep the positions too. It was rejected, because every log of a node would pay for a case that takes four lost disks and loses no record.
The offset in the restore's first command is no bound, because two runs of the command can select different states.

**Cost.** Below format version 5 that recovery waits for the upgrade.

**Tests.** `TestRecoveryKeepsARestoredLogWhoseSurvivorLacksTheEndOfTheRestore`, `TestRecoveryKeepsTheUnarchivedAppendsOfARestoredLog`, `TestRepeatedRestoreOfAnInferredEndAdvisesNoDeletion`.
