# A revoked token was valid after a restore

**Found by** a model that tested the archive.

**Symptom.** Under the same cluster key, it read and trimmed the restored tenant.

**Cause.** The catalog had no revocations.

**Fix.** It has them, and the command sends them before any tenant.

**Tests.** `TestRestoreKeepsRevocationsAndDeletedNames`, `TestRestoreKeepsRevocationsAndTheOffsetsOfDeletedTenants`.

**Cost.** They count toward the target's limit of 100,000, whatever its key. A revocation within the lag, or in a catalog of an earlier release, is not restored.

**Expected to fail.** `TestRestoreKeepsARevocationWithinTheArchiveLag`.
