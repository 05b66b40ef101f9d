# The second deletion of a recovered tenant ignored old versions of its packs

**Found by** a model that tested real processes on a versioned bucket. **Fixed.**

**Symptom.** A recovery from a backup brought a deleted tenant back. It got a record, and was deleted again. `erase_time` was set while a noncurrent version of a pack had that record.

**Cause.** The second erasure found the first one's object in `swept/`, and so ignored every pack that was deleted after that.

**Fix.** The object's name has the metadata version of the deletion.

**Cost.** An erasure that waits for old versions during the upgrade gets a new sweep time, and can wait for one more period of the lifecycle rule.

**Test.** `TestSecondDeletionOfARecoveredTenantWaitsForItsLaterPacks`.
