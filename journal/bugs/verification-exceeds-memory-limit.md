# The verification of a new bucket exceeded the memory limit

**Found by** a model that reviewed the memory budgets of large appends.

**How it showed.** After a change of `--archive-url`, a node with 16 shards and `--memory-limit 256MiB` verified 32 appends of 16 MiB from a mock bucket of 30 MB/s for each request, and used 472 MiB. With one shard it used 209.

**Cause.** Each shard verifies four segments at a time, and each of those holds a whole block twice.

**Fix.** A verification that meets a block above 2 MiB reserves its size from a budget of all shards, and starts that segment again. The budget is its own, because it can wait for the earlier bucket, which must delay no upload or read.
The new start checks again that the log is archivable. Otherwise it could copy an erased tenant's segment back from the earlier bucket.

**Cost.** The run takes 20 s instead of 4. At 256 MiB a node verifies one append of 16 MiB at a time, and at 1 GiB three. The blocks before a large one are read twice.

**Test.** `TestNodeVerifiesOneOversizedAppendAtATimeInANewBucket`.
