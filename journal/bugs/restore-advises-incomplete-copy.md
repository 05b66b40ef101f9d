# A restore's error advised a bucket that lacked archived records

**Found by** a model that tested changes of `--archive-url` on real processes. [An earlier fix](restore-reads-abandoned-bucket.md) caused it. It was not released.

**Symptom.** A cluster was lost after a rolling change from bucket A to B, before the second copy. A restore from A advised B, from which it exited with 0 and 5 of 10 archived records.

**Cause.** The error and the documentation omitted the second copy.

**Fix.** Both require it before the restore.

**Cost.** None.

**Test.** `TestRestoreRefusesABucketThatTheClusterHasLeft`.

A restore that was run [directly on B](restore-accepts-incomplete-copy.md) needed another fix.
