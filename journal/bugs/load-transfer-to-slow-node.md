# Planned transfers continued to a node that had become slow

**Found by** a model that tested isolation.

**Symptom.** About 20 transfers for load went to a restarted node after its fsync had risen to 150 ms. Each held its group's appends.

It probably also explains a gap of 400 ms that began 0.5 s after one zone had slowed down, shortly after slow spells in another: leaderships are being evened out then.
One of 48 simulated variants of that had a gap of 315 ms, and none has one above 60 ms with the fix.

**Cause.** A plan was carried out over a second or more without another look at the successor, and only the 0.5 s verdict counted as slow.

**Fix.** Each planned transfer is checked again when it starts. A disk that is flagged slow gets no optional transfer from one that is not.
Required transfers now also prefer a successor that is stable, which one that still loads its key filters is not.

**Tests.** `TestPlannedTransfersStopWhenOnlyTheirSuccessorHasASlowFlush`, `TestChooseSuccessorRanksDefects`.

**Cost.** A dropped transfer is planned again 2 s later.
