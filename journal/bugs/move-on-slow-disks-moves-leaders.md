# A move on equally slow disks made leaders hand off every second or two

**Found by** a model that tested real processes. It is a regression of 8e2df9e, and is in no release.

**Symptom.** On three disks of 5 MB/s, the move of a tenant of 90 MB caused 22 leader changes in 40 s instead of 1. No append failed.

**Cause.** The move's reads raise the source's disk delay, so it hands off as a slow node. Since [8e2df9e](snapshot-from-stalled-source-stops-group.md), a former leader refused a request that had waited 500 ms.
The reads then followed the leadership, and made each successor slow in turn.

**Fix.** That refusal exists to end an outage, so it no longer applies to the rounds in which the tenant is served. A move's fetches now name their tenant, which tells them from those of a snapshot. Earlier releases ignore the field.
A longer timeout was rejected without a trial: a slower disk would reach it too, and it would lengthen the outages.
Snapshots keep the refusal. In the simulator, one of 58 MB on the same disks caused no handoff at seeds 1 to 3.

**Cost.** If the source's disk stalls in an early round, the move waits for its timeout of 10 s, as it did before 8e2df9e. The tenant is served meanwhile.

**Tests.** `TestMoveOnEquallySlowDisksCausesOneHandoff` counts 7 handoffs without the fix. It fails without it at 6 of seeds 1 to 8, and passes with it at all.
`TestEarlyRoundAtAStalledSourceBlocksNeitherTheTenantNorTheMove` bounds the cost.

**Open.** The test fails at 3 of the script seeds 1 to 40 at 2c5a5ba7, and at 8 at 072a2557, with 2 to 15 handoffs. That is a defect of the product and not of the test: at seed 21, all three nodes hand off as slow within 4 s,
each with a disk delay of about 500 ms, and the leadership then circles for 4 s. So the move's I/O still reaches each successor. By reading, the target group's leader hands off too, and its successor fetches from the source's new leader. That was not confirmed.
`TestMoveOnEquallySlowDisksCausesOneHandoffAtAnotherSeed` is expected to fail.
