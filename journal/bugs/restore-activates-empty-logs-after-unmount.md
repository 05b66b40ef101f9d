# A restore activated empty logs after an unmount

**Found by** a model that tested the archive.

**Symptom.** An unmount of 2 s during a restore left 84 to 100 of 100 tenants empty, with exit code 0.

**Cause.** An empty listing passed for a tenant without segments.

**Fix.** See [the marker](packs-committed-to-unmounted-directory.md). A restore also refuses a history that is shorter than an earlier listing, and reads the catalog after the history, so that it notices an erasure by a running source.

**Tests.** `TestEveryOperationFailsInABucketWithoutTheArchive`. `TestRestoreOfARunningSourceReadsTheSettingsAfterTheRecords`.

**Cost.** One listing of the catalogs for each tenant.
