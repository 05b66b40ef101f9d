# `--skip-gaps` ignored a pack that had the records of a lost segment

**Found by** a model that ran `TestRestoreThatSkipsGapsStartsDirectlyAboveTheLastMissingRecord` with 300 seeds: 104 and 225 failed.

**Symptom.** The restore started above the lost segment, although the bucket still had its last records, or all of them, in packs. It printed that offset.

**Cause.** A history dropped each pack that the chain's head covers. Such packs stay until the next collection, and for good if the cluster is lost first.

**Fix.** A history that skips gaps reads those packs in the place of missing segments. It still reports the gap, because the segment can have had other keys.

**Cost.** None without `--skip-gaps`.

**Test.** `TestRestoreThatSkipsGapsUsesAPackWithTheRecordsOfALostSegment`.
