# A move's last round depends on three groups

**Found by** a model that tested the operator's tools. **Open.**

**Symptom.** If the metadata group or the target group loses its quorum while the source is sealed, the tenant gets `TENANT_MOVING` until that quorum returns.

**Cause.** Only `CompleteMove` in the metadata group routes requests to the target.

| Option | Why not |
|---|---|
| Unseal the source after a timeout | The source cannot know that no `CompleteMove` is in the log of the unavailable group. If one commits later, the appends since the unsealing are lost |
| Let an activated target serve, and the source redirect | It would work for the metadata outage. But deletions, holds and recoveries act on the group that the metadata names, and a recovery of the source restarts the move, which would drop acknowledged appends. Not built |

**Change.** The source's leader reports `move_stalled` after 3 s, with the groups that the move waits for (`TestStatusReportsALastRoundThatWaitsForItsTargetGroup`).

`TestTenantWritesWithoutAMetadataQuorumInItsLastRound` shows the bug, and is marked as expected to fail.
