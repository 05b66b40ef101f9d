# After a recovery of the metadata, a tenant started empty beside its complete log

**Found by** a model that reviewed recovery, which suspected a false `LOST FROM OFFSET 0`. The simulator showed worse.

**Symptom.** The completion of a move was lost with the metadata group, but the source was dropped. The tenant got an epoch at offset 0 and acknowledged appends there.
The target's leader then completed the move again, which discarded them.

**Cause.** The source group verified its logs without regard to a committed move.

**Fix.** It waits for the target's leader. That either completes the move, or asks for the source, which shows that the target is not active.

**Cost.** While such a target group has no leader, the tenant is unavailable, and the other tenants of the source group cannot move.

**What remains.** A tenant that never had an append or a fence has no log, like one whose log was dropped. A recovery of the metadata group can list it from offset 0, which is its end.
To tell the two apart, a group would have to create the log of every idle tenant, or remember each log that it has dropped. `TestRecoveryOfTheMetadataListsNoTenantThatWasNeverWritten` is expected to fail.

**Test.** `TestRecoveryLosesNothingOfAMoveWhoseCompletionIsLostWithTheMetadata`.
