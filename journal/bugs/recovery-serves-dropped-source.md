# After a recovery of the metadata, a tenant started empty beside its complete log

**Found by** a model that reviewed recovery, which suspected a false `LOST FROM OFFSET 0`. The simulator showed worse.

**Symptom.** The completion of a move was lost with the metadata group, but the source was dropped. The tenant got an epoch at offset 0 and acknowledged appends there.
The target's leader then completed the move again, which discarded them.

**Cause.** The source group verified its logs without regard to a committed move.

**Fix.** It waits for the target's leader. That either completes the move, or asks for the source, which shows that the target is not active.

**Cost.** While such a target group has no leader, the tenant is unavailable, and the other tenants of the source group cannot move.

**Test.** `TestRecoveryLosesNothingOfAMoveWhoseCompletionIsLostWithTheMetadata`.

## A tenant that was never written was listed as lost

**Cause.** A tenant that never had an append or a fence has no log, like one whose log was dropped. The group assumed a drop whenever it had required a metadata version that was lost.

**Fix.** A group's state has its last 1,024 drops, each with its tenant and metadata version, and the version up to which it has forgotten them.
A state from an earlier release, which ignores these fields, counts as having forgotten all. The verification lists a tenant without a log only if a drop of it, or a forgotten one, has a lost version.
From format version 3, the entry that confirms a deletion counts as a drop. Otherwise an unwritten tenant whose deletion is lost would get no epoch, and would accept the offsets of a lost namesake.

Creating the log of every idle tenant was rejected on paper: it costs state for each, and an entry can still require a version before the log exists.

**Limit.** An unwritten tenant is still listed if the lost metadata caused over 1,024 drops in its group, where a deletion can count twice, or if the leader's state came from an earlier release since.

**Cost.** Up to 20 KB in each group's checkpoint and snapshot, and 2 bytes for each log.

**Tests.** `TestRecoveryOfTheMetadataListsNoTenantThatWasNeverWritten`, `TestRecoveryOfTheMetadataListsAnUnwrittenTenantWhoseDeletionIsLost`, `TestForgottenDropCountsForEveryTenant`, `TestStateOfAnEarlierReleaseMayHaveDroppedAnyLog`.
