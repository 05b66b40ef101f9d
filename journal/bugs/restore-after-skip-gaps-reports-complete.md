# A restore after `--skip-gaps` reported a tenant without some keys as complete

**Found by** a model that read the repetition of a restore, and reproduced it on real processes.

**Symptom.** The bucket lost a segment whose records were trimmed. The operator restored with `--skip-gaps`, copied the segment back, and repeated the restore. That exited with 0 and named no loss, and a retry of a key from that segment was stored twice.

**Cause.** A repetition compares the offsets and the last commit time, which such a gap does not change. A resumed restore had the same flaw, because it sends no append below the log's end.

**Fix.** Each run that skips an object marks the tenant's origin before it sends anything. A run that finds no gap refuses a marked tenant.

**Cost.** One field in the metadata, from format version 5. An interrupted restore with `--skip-gaps` cannot be continued once all objects have returned.

**Tests.** `TestRestoreRefusesATenantThatLacksTheKeysOfAReturnedPack`, and `TestRestoreThatHasSkippedObjectsIsNeverCompleted` for an interrupted one.
