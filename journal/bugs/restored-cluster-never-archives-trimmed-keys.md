# A restored cluster never archived the imported keys

**Found by** a model that tested the archive.

**Symptom.** After a crash during a restore, a second restore lacked the fences and trimmed keys of 3 to 14 of 40 tenants.

**Cause.** A segment before the first imported append left `FenceTime` at 0, which suppressed the first export.

**Fix.** The first export of a restored log does not depend on `FenceTime`. No replicated command changes.

**Tests.** `TestFirstExportOfARestoredLogHasEveryImportedKey`.

**Cost.** None. An archive that already lacks those keys is not repaired.
