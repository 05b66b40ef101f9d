# A recovery applied an uncommitted trim after a hold

**Found by** a model that tested recovery, from reading. A simulator test confirmed it.

**Symptom.** A leader proposed a trim that reached no follower. Its successor confirmed a hold, or a higher `retention_bytes`. A recovery on the deposed leader then deleted the records, although it knew the new setting.

**Cause.** A recovery applies the survivor's whole log, because any entry may be committed. [The confirmation of a setting](trim-overtakes-hold.md) assumes that an earlier entry has either been applied or never will be.

**Fix.** From format version 3, a tenant records the metadata version of its last such setting, and a trim or a key horizon follows an entry that requires this version.
A recovery skips the unapplied ones that do not, and all those of a tenant with a hold.

**Rejected.** Skipping every unapplied trim of a survivor that has led. It would cover a hold that is lost with the metadata group, but after a restart the last acknowledged trim is unapplied too.

**Cost.** A committed trim is undone if the survivor had learned of a later setting, but not of the commit, and the archive lacks it.

**Tests.** `TestRecoveryOmitsAnUncommittedTrimThatALaterSettingForbids`, `TestRecoveryKeepsAnUnappliedTrimThatFollowsASetting`.
