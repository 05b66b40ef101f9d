# A transfer timed out on slow disks, and another voter could win

**Found by** the simulator's test of required transfers.

**Symptom.** At 400 ms per fsync, `TransferLeader` returned `TIMEOUT`, and the election could be repeated, or be won by the former leader.

**Cause.** An election needs two sequential flushes, and its timer ran during them. The engine answers within 900 ms, however long the transfer takes.

**Fix.** While a replica's vote or vote request waits for its disk, its election timeout grows by twice that wait, up to 3.6 s. After the engine's timeout the server
waits up to 3 s more for the successor.

**Tests.** `TestTargetOfATransferWinsOnUniformlySlowDisks`, `TestTransferThatOutlastsTheEngineTimeoutSucceedsIfItsTargetWins`.

**Cost.** A failed transfer is reported up to 3 s later. On slow disks, a split vote is repeated later.

**Found again** by a model that ran the test at other seeds: at 600 ms and seed 5, the transfer was given up. The target needed two flushes, 1.2 s, and the first step had at most 1.15 s.
The allowance can now reach 1.8 s if the disks of both nodes are that slow, so appends are held that much longer when both stall. The test has a case of 750 ms, which failed without the change,
and all three cases pass at seeds 1 to 16. At 800 ms, one of those seeds repeats the election, and the target wins it.
