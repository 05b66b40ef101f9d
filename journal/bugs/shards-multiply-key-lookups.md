# Many shards multiplied the concurrent lookups of keys

**Found by** the simulator's bound on jobs, when 9 shards resumed together after their snapshots.

**Cause.** Each shard could run 17 lookups, so that one log never had all of them. From four shards on, that exceeded the node's limit of 64.

**Fix.** A shard exceeds its equal share only while the node is below that limit, so the node runs fewer than 128.

**Test.** `TestLookupsOfManyShardsStayWithinTwiceTheLimitOfTheNode` had 272.
