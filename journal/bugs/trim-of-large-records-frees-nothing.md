# A trim of large records freed nothing if many small ones followed

**Found by** a model that tested storage.

**Symptom.** 245 MiB of trimmed records stayed on disk.

**Cause.** The planner interpolated a section's live bytes by record count, because the offset index knew only the offset of a log's start.

**Fix.** The engine passes each log's start boundary once a second (`SetStartBoundary`), and the end of an earlier table is known too, so the count is exact.
Looking the boundary up in the index would cost each follower a disk read for each trim.

**Tests.** `TestTrimOfLargeRecordsBeforeManySmallOnesFreesTheirFiles`.

**Cost.** 24 bytes of memory for each log.
