# A transfer timed out on slow disks, and another voter could win

**Found by** the simulator's test of required transfers.

**Symptom.** At 400 ms per fsync, `TransferLeader` returned `TIMEOUT`, and the election could be repeated, or be won by the former leader.

**Cause.** An election needs two sequential flushes, and its timer ran during them. The engine answers within 900 ms, however long the transfer takes.

**Fix.** While a replica's vote or vote request waits for its disk, its election timeout grows by twice that wait, up to 3.6 s. After the engine's timeout the server
waits up to 3 s more for the successor.

**Tests.** `TestTargetOfATransferWinsOnUniformlySlowDisks`, `TestTransferThatOutlastsTheEngineTimeoutSucceedsIfItsTargetWins`.

**Cost.** A failed transfer is reported up to 3 s later. On slow disks, a split vote is repeated later.
