# An unfinished restore hid the verification of a new bucket

**Found by** a model that tested restores on real processes.

**Symptom.** `--archive-url` changed while a restore was interrupted, and the copy had a truncated segment. No `archive_lagging` showed, so the old bucket was deleted. The resumed restore exited with 0 and unreadable records.

**Cause.** The problem and the lag omitted importing logs, although that of a restore is uploaded and evicted.

**Fix.** Both count it.

**Cost.** The problem lasts until the restore is resumed or its tenant deleted, because only another segment records the verification.

**Test.** `TestUnfinishedRestoreNeedsTheEarlierBucket`.
