# Urgent snapshots of many groups took several passes over the WAL

Found by a model, on real processes with 48 groups. **Fixed,** except for groups of over 512 active logs.

**Symptom.** A node failed while another needed snapshots of small unsorted appends. The groups stopped for 15 s, for 4 s of the disk's bandwidth.

**Causes.** A copy that starts after [the pass](../shared-scan.md) has advanced needs its own.

1. A copy first fetches its keys. Those reads were not urgent, so they waited until the pass of the other copies paused.
2. One source served at most 16 copies of a shard, although it was the only one.

**Fix.** The batches of keys are urgent too. While a quorum needs the receiver, one source serves up to 64 copies of a shard, within the same memory.

Simulated, with disks of 20 MB/s and 480 reads a second, and an outage that spans 92 MB of the WAL. Each is one run:

| Groups, shards, logs | Transferred, MB: before, now | Last group, s: before, now |
|---|---|---|
| 16, 4, 256 | 102, 102 | 5.7, 5.7 |
| 48, 4, 480 | 131, 73 | 8.6, 5.2 |
| The same with a quarter of the cache | 118, 102 | 7.6, 6.5 |
| 48, 1, 480 | 304, 141 | 17.3, 9.4 |
| 2, 1, 1,400 | 194, 194 | 9.7, 9.7 |

**Cost.** The first 16 groups of a shard return with the others, instead of before them.

**Test.** `TestSnapshotsOfManyGroupsThatQuorumsWaitForShareOnePass` takes 8.5 s, 10.6 without the first fix, and 12.7 without the second.

**Wrong guess.** That the copies from the lost node start again too late. An offer every 200 ms instead of every second gained nothing.

**Open.** A request covers 512 logs, so a larger group takes several passes: 141 MB and 8.5 s with 1,024 logs, against 43 MB and 2.7 s with 503. Each further log in a request costs a seek in the index for every page.
`TestSnapshotOfAGroupWithManyLogsTakesOnePass` is expected to fail.
