# With several shards, a restarted node never caught up

Found by a model that tested real processes on modelled disks. **Fixed.**

**Symptom.** Three nodes have 4 shards, 32 groups, disks of 125 MB/s and 3,000 IOPS, and 20,000 appends/s of 1 KB. One is down for 25 s. In the 90 s after its restart, its lag grows from 542 to 744 MB. With one shard it catches up in 10 s.

**Cause.** [The shared pass](catch-up-never-ends-with-few-iops.md) belonged to a shard, but the WAL belongs to the node. A shard's entries are mostly more than 16 KiB apart, so nearly each took a disk read.

**Fix.** The pass for a peer belongs to the node (`replayPasses`). In each batch, a shard with a lagging follower publishes where its replays are. The shard that finds all of them ready plans the next range and wakes the others.
Each adds its loads on its own loop, and the last one reads them together. The estimate that replaces a scattered replay by a snapshot counts the groups of all shards too. The catch-up takes 12 s, in one run.

| Not built | Why |
|---|---|
| The control loop pauses the shards for each range | That is up to hundreds of pauses a second for the appends |
| A cache of the ranges that one shard has read | It must read whole ranges, also the entries of other leaders, and nothing keeps the shards together |

**Cost.** A mutex in each batch of a shard that has a lagging follower, and none otherwise. One busy shard delays the replays of the others.

**Test.** `TestShardsShareTheDiskReadsOfACatchUp` takes 5 s. Before, it had not ended after 10 s.
