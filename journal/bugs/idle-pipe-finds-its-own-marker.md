# An idle import took its own marker for another process's

**Found by** a model that tested the [earlier fix](idle-import-supersedes-itself.md), on three nodes with advanced clocks.

**Symptom.** A pipe was idle for 26 hours. A trim or `retention_age` dropped its lines, and another writer's later record was retained. At its next line the import ended with "another process has resumed this import".

**Cause.** The key horizon stops just after the last trimmed append. The import's own marker is newer, so it outlasts the last key, which the check after a pause took for a takeover.

**Fix.** The check sends the fence token of the import's own marker, so only a newer fence counts. The import trusts that token once it has seen, while idle, that no later run has started.

**Rejected.** Trusting every own token. A process that is paused before its renewal would hide the marker of a takeover.

**Second fix.** The import still ended with that message if the result of its last renewal was lost, or if it reached no leader from then until the expiry.
- An idle import repeats a failed renewal while its last key is stored, and then verifies the new token.
- An unverified marker no longer counts as a takeover. A later key or the append marker does. Otherwise the import reads the append that follows its own: keys expire in order, so if there is none, or its key is stored, no later run has started.

**Rejected.** Continuing whenever only the marker is left. A takeover whose keys have expired leaves the same keys, and its lines would be stored twice.

**Third fix.** Whether the log ends with the last append is now also asked without a read, so an import that is its log's only writer continues with any token. `TestIdleImportThatReachedNoLeaderContinuesWithATokenThatCannotRead` shows it.

**Open.** Beside another writer, an import that reached no leader for the whole lifetime of a key still ends if its token cannot read, or if that next append is trimmed or has lost its key too. It says that it cannot rule out a resumption.
In the last two cases the tenant's state equals that after a takeover. The first needs a call that returns an append's key without its records. `TestIdleImportThatReachedNoLeaderContinuesBesideAnotherWriter` is expected to fail.

**Tests.** `TestIdleImportWhoseOwnMarkerOutlastsItsKeys` and `idle_import_test.go`. On three nodes that were built with advanced clocks, a pipe that was stopped 0.5 s after its line failed before the second fix, and continued with it.

**Cost.** Two lookups for each pause of a second. An idle import whose renewal or verification fails repeats it each second.
