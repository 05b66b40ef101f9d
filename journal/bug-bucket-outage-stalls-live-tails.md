# Archived positions of a Tail blocked its live ones during an outage of the bucket

Found by a model that tested the archive: beside 12 archived positions, a new record arrived after 59 s.

**Cause.** A tail's workers waited 5 s for each archived read. Such reads also held the node's read slots.

**Fix.** A tail's read first skips the archive. A position that needs it moves to a queue with its own workers. Once a read has timed out while no archive job ended, the node lets one read a second wait for the bucket and refuses the others at once.

**Limit.** A forwarded position cannot skip the archive, so it can hold a worker while it is the read that tries the bucket. The SDK's tails are never forwarded.

**Tests.** `TestArchivedPositionDoesNotDelayTheRestOfItsTail`, `TestReadsDoNotWaitForABucketThatHasStoppedAnswering`.

**Cost.** Archived reads resume up to 1 s after the bucket does.
