# A move's last round depends on three groups

**Found by** a model that tested the operator's tools. **Open.**

**Symptom.** If the metadata group or the target group loses its quorum while the source is sealed, the tenant gets `TENANT_MOVING` until that quorum returns.

**Cause.** Only `CompleteMove` in the metadata group routes requests to the target.

| Option | Why not |
|---|---|
| Unseal the source after a timeout | The source cannot know that no `CompleteMove` is in the log of the unavailable group. If one commits later, the appends since the unsealing are lost |
| Let an activated target serve, and the source redirect | It would work for the metadata outage. But deletions, holds and recoveries act on the group that the metadata names, and a recovery of the source restarts the move, which would drop acknowledged appends. Not built |
| Let the source unseal until it has released the log, which the target asks for after a metadata read | It only shortens the window: the quorum can be lost between the release and `CompleteMove`. Each last round would also take two more round trips. Not built |
| Switch the metadata first, and then seal, copy and activate | The most promising: the last round needs no metadata commit, and routing is unchanged. But the records are then in a group that the metadata does not name as the tenant's, so deletions, holds, recoveries and the archive's catalog must handle two logs. Not built |

**Change.** The source's leader reports `move_stalled` after 3 s, with the groups that the move waits for (`TestStatusReportsALastRoundThatWaitsForItsTargetGroup`).

`TestTenantWritesWithoutAMetadataQuorumInItsLastRound` shows the bug, and is marked as expected to fail.
