# An idle import took its own marker for another process's

**Found by** a model that tested the [earlier fix](bug-idle-import-supersedes-itself.md), on three nodes with advanced clocks.

**Symptom.** A pipe was idle for 26 hours. A trim or `retention_age` dropped its lines, and another writer's later record was retained. At its next line the import ended with "another process has resumed this import".

**Cause.** The key horizon stops just after the last trimmed append. The import's own marker is newer, so it outlasts the last key, which the check after a pause took for a takeover.

**Fix.** The check sends the fence token of the import's own marker, so only a newer fence counts. The import trusts that token once it has seen, while idle, that no later run has started.

**Rejected.** Trusting every own token. A process that is paused before its renewal would hide the marker of a takeover.

**Limit.** The import still ends if the result of its last renewal was lost, or if it reached no leader from then until the expiry.
`TestIdleImportContinuesAfterTheResultOfItsRenewalIsLost` is expected to fail.

**Test.** `TestIdleImportWhoseOwnMarkerOutlastsItsKeys`.

**Cost.** Two lookups for each pause of a second. An idle import whose verification fails repeats it each second.
