# A restored cluster never archived the imported keys

**Found by** a model that tested the archive.

**Symptom.** After a crash during a restore, a second restore lacked the fences and trimmed keys of 3 to 14 of 40 tenants.

**Cause.** A segment before the first imported append left `FenceTime` at 0, which suppressed the first export.

**Fix.** The first export of a restored log does not depend on `FenceTime`. No replicated command changes.

**Tests.** `TestFirstExportOfARestoredLogHasEveryImportedKey`.

**Archives that already lacked those keys.** The [hourly audit](../archive-gaps.md) reads a chain's oldest segment. If a release before format version 3 has stored it, the leader exports all keys once more, and the next manifests record that. It needs format version 5.
`TestKeysAreExportedOnceMoreForAChainFromBeforeFormatVersion3` shows it on rewritten segments, not on an archive of 77f9a9b.

**Cost.** One export of the fences and trimmed keys of each such log.
