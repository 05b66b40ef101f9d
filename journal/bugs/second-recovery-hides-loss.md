# A second recovery reported too high an offset

**Found by** a model that tested crashes during recoveries, on real processes, in 3 of 3 runs.

**Symptom.** A survivor with an uncommitted append rebooted before its recovery ended, and got `confirm-disk --accept-data-loss`.
That append replaced the acknowledged records 10 to 14, but the report named offset 15, and that position was accepted.

**Cause.** The command listed every stored record as committed. The first recovery had applied the whole Raft log, but had started no epoch.

**Fix.** While a group has an unfinished recovery, the command lists at most the committed offsets of that one.

**Test.** `TestSecondRecoveryDoesNotCountTheFirstOnesAppendsAsCommitted`.
