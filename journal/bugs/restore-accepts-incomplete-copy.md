# A restore accepted a new bucket before its second copy

**Found by** a model that tested changes of `--archive-url` on real processes.

**Symptom.** A cluster was lost after a change from bucket A to B, before the second copy. A restore from B exited with 0 and 5 of 10 archived records. After the second copy it had all 10.

**Cause.** Unlike a recovery, a restore required no evidence that its bucket is complete.

**Fix.** The catalog names its location. A tenant from before that location needs a head that marks a verified chain, its group's list of unwritten tenants, or the operator's confirmation. Otherwise it is not created.
If the bucket records a later change, the catalog can lack tenants and holds, so every tenant is refused. A node writes no catalog, segment or pack to a new bucket before it has recorded the change there.
Until then that bucket equals an older backup, and is restored as one. Archives of the releases have no location.

**Rejected on paper.** Applying the recovery's check. Its evidence [counts only at the location's URL](recovery-accepts-copied-location.md), so it would refuse every backup, and its confirmation needs write access.
A restore needs no URL, because it reads the whole chain of the head that is its evidence. The confirmation is therefore a flag, `--accept-unverified-copy`.

**Cost.** A complete copy needs the flag until it is verified, also after a mere change of the spelling. So does `--before-recovery` for a state from before the change, which no leader verifies.

**Tests.** `TestRestoreRefusesANewBucketBeforeTheSecondCopy` and `TestRestoreFromABackupOfANewBucketAcceptsOnlyVerifiedTenants`.
