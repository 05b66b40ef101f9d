# A copy of a cluster marks the original bucket as left

**Trigger.** Copies of the data directories start with a copy of the bucket, and can write to the original bucket.

**Effect.** Restores and recoveries refuse the original bucket, and the error advises a restore from the copy's. The original cluster keeps archiving, and loses nothing.
On real processes its status had no problem, so the operator would have learned of it in a disaster.

**Cause.** The copy cannot be told from a move in which all nodes have restarted. That is inherent.

**Fix of the report.** The original's metadata leader already looked for later changes every four intervals. It now reports one that has left its bucket as `archive_failing`, with the object to delete.
It does not delete that itself: after a recovery that has lost a real move, the record is the only evidence that another bucket has more.

**Tests.** `TestOriginalClusterReportsThatItsCopyHasMarkedTheBucketAsLeft`, and the expected failure `TestRestoreAcceptsABucketThatACopyOfItsClusterHasLeft`.
