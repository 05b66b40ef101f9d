# A recovery reported records as kept that a snapshot had skipped

**Found by** a model that reviewed recovery, from reading. A simulator test confirmed it.

**Cause.** If a snapshot's sender drops a log during the copy, the receiver skips that log's records as if they were trimmed. Unlike a log that is freed for space, it was not recorded.

**Fix.** It is recorded as freed, also before the snapshot is installed. A recovery treats it as missing, and the node does not retain it.

**Test.** `TestRecoveryReportsALogThatASnapshotHasSkipped`.

**A suspicion that was wrong.** The same review expected a recovery to skip a committed deletion, and then to lose the tenant that had reused the name.
The name is free only after a later command has confirmed the deletion. That entry has the deletion's commit index, so a replay applies the deletion. A fix was written, and removed when its test could not reach the state.
