# Reads of archived large appends exceeded the memory limit

**Found by** a model that reviewed the memory budgets of large appends. The release 2c5a5ba7 has the bug too.

**How it showed.** With `--memory-limit 256MiB`, 48 tenants each read one archived append of 16 MiB. Their leader used 810 MiB with one shard, and three leaders with 16 shards up to 389 MiB.

**Cause.** The cache dropped blocks only when another was requested, and only those that had arrived. Blocks that were all requested before the first arrived therefore stayed for 5 s, whatever their size.
Each shard also downloaded and kept one block of any size.

**Fix.** The cache makes room at each arrival too. A block above 1 MiB waits, without a slot, for a budget of all shards, and leaves a full cache once it has answered a read. The same runs peak at 232 and 222 MiB, and take the same time.

**Cost.** A repeated read of an append that exceeds its shard's part of the cache downloads it again. At 256 MiB a node downloads one append of 16 MiB at a time.
From a mock bucket of 30 MB/s for each request, 32 such reads thus took 19 s, where 2c5a5ba7 took 3 to 5 s. A read that waits for over 5 s gets `THROTTLED`, and the SDK repeats it.

**The cost's fix.** A large read from S3 is divided among up to 8 requests, which needs no more memory. If their ETags differ, one request repeats it. The 32 reads take 3.1 s instead of 19.1, with at most 221 MiB (one run each).
See `TestLargeS3GetIsDividedAndReturnsOneVersion`.

**Limit.** A block whose reads have all timed out stays for their retry, so each shard can keep one for 5 s.

**Test.** `TestBlocksOfConcurrentReadsStayWithinTheMemoryOfTheNode`.
