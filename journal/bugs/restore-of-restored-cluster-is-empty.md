# The archive of a restored cluster listed a tenant before its records

**Found by** a model that tested the archive.

**Symptom.** A restore of that archive 12 s later gave an empty log, with exit code 0.

**Cause.** The catalog's `restoring` flag clears before the last records and all keys are uploaded.

**Fix.** `History.HasRestoredLog` requires the restored end offset, and a part with all keys. The lag counts imported changes with their real age, so they are uploaded at once.

**Tests.** `TestHistoryOfARestoredTenantNeedsItsRecordsAndKeys`.

**Cost.** `archive_lagging` can appear for a moment after a restore.

**Rejected.** Requiring the start of every last epoch: after a recovery, the records below it can be within the ordinary lag.
