# A deletion timed out just after the metadata leader had stopped

**Found by** a model that reviewed fixes of recoveries.

**Symptom.** On six nodes, `tenant delete` right after one zone's SIGTERM exited with 3 after 5 s, in 2 of 4 runs.

**Cause.** The group's leader had no metadata replica, sent its confirmation to the stopped leader, and waited for as long as the deletion did.

**Fix.** The confirmation, which can be repeated, has the shorter timeout of a metadata sync.

**Rejected.** Ending every metadata change at a silent callee also worked, but made an operator's change unknown after any pause of a second. `TestOnlyARepeatableCallEndsWhenItsCalleeRestarts` forbids that.

**Test.** `TestDeletionIsConfirmedJustAfterTheMetadataLeaderHasStopped`.
