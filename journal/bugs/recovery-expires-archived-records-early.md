# After a recovery, retention deleted the adopted records early

**Found by** a model that tested recovery on real processes.

**Symptom.** With a `retention_age` of 60 s and a survivor that had been cut off for 60 s, archived records were trimmed at an age of 9 s.

**Cause.** They were dated at the elapsed clock of the survivor's last entry. As the leader, it then added all the time since that entry.

**Fix.** The recovery advances the elapsed clock before it adopts any record, from the archive, a snapshot or a move.

**Test.** `TestRecoveryDoesNotAgeAdoptedRecordsByTheSurvivorsOutage`.
