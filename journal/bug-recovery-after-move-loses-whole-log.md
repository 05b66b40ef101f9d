# A recovery soon after a move can lose the tenant's whole log

**Found by** a model that checked client histories: a tenant continued at offset 0. The simulator shows the same result, but that run's cause is not confirmed.

**Cause.** A replica frees the source of a move without checking that its node has the target. If it lags in the target group, all old records are then on two disks. The recovery reports the loss correctly, from offset 0.

**Not fixed**, for lack of time. A node could keep the source until it has the target, the tenant is deleted or its disk is low on space.

**Test.** `TestRecoveryKeepsTheRecordsThatTheSurvivorHadBeforeAMove` is expected to fail.
