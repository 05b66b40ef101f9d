# A worker was not told that a recovery had discarded records that it had handled

**Found by** two models that tested consumers on real nodes.

**Symptom.** The projector example had applied transfers that a recovery or a restore then discarded. After a restart it took the next ones, which reused their versions, for repeats. It reported a wrong balance, and `consumer lag` showed `ok`.

**Cause.** A consumer's commit follows its records in the same log, so it is lost with them. The surviving position was valid, and the node gave it the current epoch. `discarded_offset` needed a put that survives its own records.

**Fix.** A consumer whose last put is of an earlier epoch has a `discarded_offset`, at most its position. `Consume`, and `Tail` in the node and in the SDKs, refuse to start from it until any put has confirmed it.
The example saves its own position in each log. If a read from there succeeds, it makes that put itself.

**Rejected.** Refusing a put that repeats the stored position would need no check in the SDKs, but that put is also the natural confirmation.

**Test.** `TestNewEpochMarksASurvivingPositionUntilTheNextPut`, `TestConsumersOfAnIdleTenantAreRestoredAndErased`, the row of `TestSDKScenarios`, and `TestProjectorDoesNotResumeInARecreatedTenant`.

**Cost.** After every recovery or restore, a starting worker needs one put for each tenant, even if nothing was lost, because the cluster cannot know that.
It [cannot mark](lost-consumer-is-not-marked.md) a consumer whose creation was lost. A handler's own position covers that.
