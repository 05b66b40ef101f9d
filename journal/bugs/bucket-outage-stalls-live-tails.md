# Archived positions of a Tail blocked its live ones during an outage of the bucket

Found by a model that tested the archive: beside 12 archived positions, a new record arrived after 59 s.

**Cause.** A tail's workers waited 5 s for each archived read. Such reads also held the node's read slots.

**Fix.** A tail's read first skips the archive. A position that needs it moves to a queue with its own workers. Once a read has timed out while no archive job ended, the node lets one read a second wait for the bucket and refuses the others at once.

**Forwarded positions** at first could not skip the archive, so one held a worker while it was the read that tried the bucket. A forwarded read now has `skips_archive`, and the leader answers with `archive_skipped`.
A leader of an earlier release ignores the field, and waits as before.

**Tests.** `TestArchivedPositionDoesNotDelayTheRestOfItsTail`, `TestArchivedPositionDoesNotDelayTheRestOfAForwardedTail`, `TestReadsDoNotWaitForABucketThatHasStoppedAnswering`.

**Cost.** Archived reads resume up to 1 s after the bucket does. Each archived page of a forwarded position takes one more round trip to the leader.
