# The trim that the status advised was refused after a recovery

**Found by** a model that followed the status on real processes.

**Symptom.** `archive_failing` advised a trim to the end of a gap, and named only an offset. After a recovery or a restore, `fairlog trim` refuses such an offset without its log epoch.

**Cause.** The advice had no epoch.

**Fix.** It names the command with a position. That also has the tenant's ID, so an outdated message cannot trim a later tenant of the same name.

**Cost.** None.

**Test.** `TestAdvisedTrimHasTheLogEpochOfARecovery`.
