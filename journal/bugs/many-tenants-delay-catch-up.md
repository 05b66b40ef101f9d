# With 30,000 active tenants, an outage of 40 s leaves a node behind for over 5 minutes

**Fixed.** Three nodes have modelled disks of 125 MB/s and 3,000 IOPS, 16 groups, and 10,000 appends/s. With 3,000 tenants the node catches up in 22 s, and with 30,000 in 316 s or more.
A second fault meanwhile stops most groups. No append is lost.

**Cause,** from the logs and the code:

1. After 30 s without an answer the leader stops keeping the WAL, so the node needs snapshots.
2. A snapshot fetches each changed log's keys with a request of its own, which reads every matching key run. So its disk reads follow the tenants, not the lag.
3. The lag that grows meanwhile causes another snapshot, which takes a copy slot from the groups that still wait.

**Fix.** [The WAL is kept by free space, and a snapshot copies many logs with each request](../catch-up-cost.md). A trace showed a fourth cause: the records and their index were read in random order.

**Tests.** `TestFollowerCatchesUpFromTheLog`, `TestSnapshotRequestsCoverManyLogsEach`, `TestSnapshotFetchesLogsInTheOrderOfTheSourceFiles`, `TestLogsOfOneGroupShareDiskReads` and `workloads/refill-many-tenants.yaml`.
