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

**Cost.** A move starts after the slower of two checkpoints instead of the leader's. A restore causes checkpoints on every node while tenants finish. Neither was measured.

**Limits.** The majority that has saved the metadata can differ from the one that acknowledges an append. If both of its disks are lost with the metadata group, the third replica's appends are dropped, unless another node has saved it.
No test builds that. Awaiting all voters would stop moves beside any down node. A node of c141ecf reports no checkpoints and counts as having saved everything, so the hole remains in a group until its nodes are upgraded.

**Tests.** `recovery_unsaved_metadata_test.go`, and `TestCommittedMoveWaitsForSavedMetadataUnlessItsLogExists`. With only the leader's checkpoint awaited, the two tests of moves and both cases of the restore fail.
