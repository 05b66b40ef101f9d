# A retained log blocks moves between shards

**Found by** a model that tested [moves between shards](../shard-storage.md).

**Symptom.** No group leaves a shard that retains the source of a tenant's move. A node moves one group at a time, so the waiting move blocks those of its other shards too. Appends are not interrupted.

**Cause.** A recovery needs a group in the shard that retains its logs, and `prepareSource` waits for all retained logs of the shard. A source is retained until every replica of the target group has the log.
That lasts at most 6 hours on a node outside the target group, and each further move of a tenant can start another such period.

**Open.** A move would have to copy the retained logs of its group.

**Expected to fail.** `TestGroupLeavesASurplusShardThatRetainsALog`, which also checks that the move ends once the log is freed.
