# After a recovery, retention deleted held records that had survived

**Found by** a model that tested holds across recoveries.

**Symptom.** The survivor had missed a hold. The recovery reported a loss from offset 10, and retention then deleted records 0 to 9 before the operator could repeat the hold.

**Cause.** Leaders applied settings that the recovery itself treats as possibly outdated.

**Fix.** Retention and the expiry of keys wait as long as earlier tokens do, until `token accept-earlier`. That also covers a restore under the same key. The finder wrote the condition. `retention_suspended` reports the wait.
It first did so only if a tenant had a retention limit; a reviewer found that keys then accumulated unreported.

**Cost.** All logs grow until that command, and can reach their quotas. An operator who never wants to accept earlier tokens must trim by hand until they have expired.

**Test.** `TestRetentionWaitsForTheOperatorAfterAMetadataRecovery`.
