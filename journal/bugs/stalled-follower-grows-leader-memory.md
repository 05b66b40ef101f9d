# A stalled follower grew the other nodes' memory

Found by a model that tested isolation. With 256 groups of small appends and one node's fsync stalled, the healthy nodes passed `--memory-limit 256MiB` after 270 s, and their p99 rose from 12 to over 200 ms.

**Cause.** A stalled follower answers heartbeats, so it pins up to 2 GiB of the WAL. Each entry in that WAL has 32 bytes in memory, bounded only for each group, at 3 MiB.

**Fix.** A node bounds the sum at its `ReplicationBytes`. Above that, each tick takes a quarter from the largest logs, which forget their oldest applied entries.
Shrinking a few at a time keeps the copying off any single tick.

**Test.** `TestStalledFollowerDoesNotGrowTheLogsBeyondTheirMemory`, in simulated time, which also lets the follower catch up under load.

**Cost.** With many groups and little memory, a follower needs a snapshot sooner: at 256 MiB and 256 busy groups, after 1,000 to 2,000 entries of a group.
