# A recovery applied an uncommitted trim after a hold

**Found by** a model that tested recovery, from reading. A simulator test confirmed it.

**Symptom.** A leader proposed a trim that reached no follower. Its successor confirmed a hold, or a higher `retention_bytes`. A recovery on the deposed leader then deleted the records, although it knew the new setting.

**Cause.** A recovery applies the survivor's whole log, because any entry may be committed. [The confirmation of a setting](trim-overtakes-hold.md) assumes that an earlier entry has either been applied or never will be.

**First fix.** A tenant recorded the metadata version of its last such setting, and a recovery skipped the unapplied trims that preceded it.
Skipping all of them was rejected, because after a restart the last acknowledged trim is unapplied too.

**Found again** by a model that tested the fourth release: the hold can be lost with the metadata group, and a follower can have a trim that its leader never wrote. 15 of 20 held records were deleted without a report.

**Fix.** A recovery skips every unapplied trim and key horizon. The archive or a move's copy gives back those that were committed, and the new epoch records the others for the report.
The entry that required the setting's version before each trim is gone.

**Cost.** An acknowledged trim is undone if the survivor had not learned of its commit, and the archive lacks it. The report lists it from format version 5.

**Tests.** `TestRecoveryOmitsAndListsTheDestructiveEntriesOfAFollower`, `TestRecoveryKeepsOrListsAnUnappliedTrim`, `TestRecoveryOmitsAnUncommittedTrimThatALaterSettingForbids`, and the simulator's `preservation` check.
