# One stalled disk kept a moving tenant sealed for 10 s

**Found by** a model that tested replication.

**Symptom.** The fsyncs of the source's leader stalled in a move's last round. All groups had a quorum, and the tenant took no append for 10 s.

**Cause.** The answer to `PREPARE_MOVE` waits for a checkpoint on that disk. The node handed off its leadership, and left the request to its timeout.

**Fix.** [That of snapshots](snapshot-from-stalled-source-stops-group.md), which also covers a stalled read of the round. On real processes, the outage was 0.6 to 1.1 s in ten trials.

**Test.** `TestMoveContinuesAtTheSuccessorOfAStalledSource`.
