# A recovery skipped archived keys of trimmed appends

**Found by** a model that reviewed the recovery, in seed 251 of `TestRecoveryUnderLoadWithAnArchive`. The log grew to the end of its chain without the key of a trimmed append, so a retry could be stored twice.

**Cause.** Keys were read from the segments that end at or beyond the survivor's end offset. A trim's keys can be in a segment that ends below it.

**Fix.** Keys are read from the survivor's last known segment onwards. **Cost.** A recovery can read more segments.

**Test.** `TestRecoveryImportsTheKeysOfATrimThatSpansSegments` pins that seed, so a change of the schedule can make it miss the case.
