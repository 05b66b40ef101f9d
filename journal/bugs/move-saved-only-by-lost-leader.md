# A recovery of the metadata loses a move that only the target's lost leader had saved

**Open.** Predicted in [the fix for down zones](metadata-recovery-exempts-down-zones.md), and reproduced in the simulator. It needs three lost disks.

**Symptom.** Zone c is down. A tenant moves from a group on the metadata's nodes to another group, whose running follower receives Raft entries but no metadata.
The target acknowledges two appends. The two metadata members and the target's leader lose their disks. Every intact node runs for `node recover`, which keeps 3 of 5 appends.

**Cause.** A follower syncs and acknowledges entries that require metadata which it lacks, and only waits before it applies them. The move waits for the leader's checkpoint alone.
No surviving metadata has the move, and the log search does not cover a source that is rebuilt too.

| Option | Cost |
|---|---|
| The move starts once a majority of the target has saved it | Nodes must report their saved metadata version, which c141ecf does not. Not tried |
| The log search also covers rebuilt sources | The source serves only after every other group has answered. Not tried |

**Test.** `TestMetadataRecoveryKeepsAMoveThatOnlyALostLeaderHasSaved` is expected to fail.
