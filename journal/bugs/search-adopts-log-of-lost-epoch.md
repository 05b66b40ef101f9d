# The search for a moved log made discarded positions valid again

**Found by** a model that tested [the fix of a lost move](lost-move-erases-intact-log.md) on real processes.

**Symptom.** Node 3 missed a move to group 3, a recovery of that group that discarded offsets 20 to 29, and a move to group 5. After a recovery of the
metadata on node 3, a read at offset 30 of the first epoch returned a record of the lost epoch instead of `POSITION_DISCARDED`. The loss was reported from offset 40 instead of 20.

**Cause.** The search recognizes a log that follows a lost recovery by its ID, but only a recovery of the metadata group skipped IDs.

**Fix.** From format version 3, a recovery of data groups skips 2^20 IDs. If the search chooses a log beyond that many, its epoch starts at offset 0.

**Cost.** After any move that follows such a lost recovery, no earlier position is valid, even if that recovery did not affect the tenant. The archive restores an empty log until the next segment, which is due at once.

**Failed attempt.** The first fix excluded such a log from the search, so its records were dropped from intact disks.

**Tests.** `TestLogSearchKeepsNoPositionAfterALostRecoveryOfADataGroup` and `TestTargetOfALostMoveAfterALostRecoveryKeepsItsRecords`.
