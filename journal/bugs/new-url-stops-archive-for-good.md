# After a new URL, a tenant was never archived again

**Found by** a model that tested the archive on real processes.

**Symptom.** [The verification of the chain](url-change-to-copy-splits-chains.md) demanded a segment that had expired: after a recovery, or after a trim past a lost segment.

**Cause.** It used the trim and the key horizon of the last segment. Only the next segment advances them, and that waits for the verification. A recovery resets them to 0.

**Fix.** It uses those of the log, which the next segment has.

**Not done.** Uploading while a needed segment is missing. A restore of the tenant fails meanwhile in any case, and the replicas keep the later records.

**Test.** `TestSegmentThatACopyOfTheBucketLacksStopsUploadsOnlyUntilItsExpiry`.
