# Shards multiplied the memory of compactions

**Found by** a model that tested shards.

**Symptom.** With 16 shards and `--memory-limit 512MiB`, imports of 8 MB took a node to 1,285 MiB. With one shard it had 432.

**Cause.** The shards divide the cache, but each task takes at least one whole append, in a read buffer and again in a copy for its verification. Each shard runs two sorts and a compaction, which are due at about the same time, and two reads above their limits.

**Fix.** A window with an append above 128 KiB first reserves what exceeds its shard's part from a budget of the node, and frees its buffers when it ends. A read of an append that exceeds its reservation does the same.
A budget admits a reservation above its limit only alone, so that minimum applies once for a node. The same load now peaks at 434 MiB.

Sorts, compactions, tenants' reads and copies have a budget each. With one, a compaction at the lowest disk priority would keep its memory for seconds, while a sort or a tenant's read waits for it.

The changed timing then failed the simulator's bound of 128 jobs: each shard also ran 64 disk lookups of keys. The shards now divide those, down to 17 each.

**Cost.** Large windows run in sequence: at 1 GiB, four sorts and one compaction of 8 MB appends at a time. Each allocates its buffers anew. Small appends reserve nothing.

**Tests.** `TestCompactionsOfSiblingsAllocateLargeAppendsWithinOneBudget`, `TestOversizedReadsOfSiblingsShareOneBudget`.
