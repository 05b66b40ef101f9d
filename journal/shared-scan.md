# One scan of the WAL for all shards, and sorts that keep up

## Problem

All shards of a node share one WAL. Small unsorted appends of one group are about 16 KB apart in it, so a snapshot or a compaction of one shard read most of the WAL, with an operation for every few appends.
With 9 shards, [groups that waited for snapshots](bugs/urgent-snapshot-reads-each-record.md) were down for 8 times the limit. [A refill](bugs/refill-reads-each-unsorted-record.md) and [the archive](bugs/archive-never-catches-up-after-restart.md) did not converge.

## Options

*W* is the size of the unsorted WAL. Only the last option was built.

| Option | Source's disk | Objection |
|---|---|---|
| One compaction for all shards, and then the copies | 3 *W* | It cannot be within twice the limit |
| The copies share a pass | *W* for each wave of copies | Memory bounds a wave, and a request covers a bounded number of logs |
| Sort expiring appends while a follower is absent | *W*, in advance | It misses a wipe and skipped runs, and doubles the writes of a degraded cluster |
| Merge the readers' requests in an elevator, without a cache | *W* | Every reader stalls for each turnaround of any other |
| **A pass, and a compaction at the third pass over a window** | *W* to about 5 *W* | |

## Design

The scan that served tenants' reads in each shard now belongs to the node (`shared_scan.go`). Snapshots and compactions are its *members* (`scan_pass.go`): none loads a window that would evict one that a slower member needs.
A demand for a compaction goes to all shards (`awaited_sort.go`). That replaced the rule that only urgent copies wait for a compaction.

With an archive, a skipped run is never saved work. So its sort is *required* (`required_sort.go`): it keeps up with the WAL whatever the I/O window is. One signal, a sort that still writes when the next run is full,
then slows uploads and floods, whether the disk or the processors are the cause. That replaced the unpaced sorts after a demand, and their exception for every catch-up.

## Measurements

Processes on modelled disks, with three nodes and the generator on 4 cores of a machine whose load average was 50 to 270. Each figure is one run, unless stated. *Before* is 795034bf. The later runs also have [out-of-order catch-up](catch-up.md).

A second node fails while the first needs snapshots. The disks have 125 MB/s and 3,000 IOPS, and the retained 40 s are 4 s of that. Figures are seconds without a commit, from the kill, with the election:

| Case | Before: median, last | Now |
|---|---|---|
| 16 groups, 300 tenants, 9 shards | 31.8, 33.6 | 6.9, 7.1; 7.0, 7.1; 7.1, 7.1 (three runs) |
| The same with 1 shard | Not run | 7.3, 7.4 |
| The same with 1 shard and sorted appends | Not run | 5.8, 6.6 |
| 48 groups, 5,000 tenants, 4 shards | Not run | 14.7, 15.1 |

The archive, with disks of 100 MB/s that are 70% used, and 4 shards. Figures are seconds until every node's lag is below 40 s. The normal lag is 15 to 28 s:

| Case | Limit | Before | Now |
|---|---|---|---|
| The bucket fails for 60 s | 22: a backlog of 660 MB at 30 MB/s | Not in 98 | 32 to 36 |
| A node is down for 20 s | 20, for its catch-up | Not in 143 | It never reaches 40. It peaks at 35, and is normal after 33 |
| A wipe, a kill and a bucket outage, on 60 MB/s and 1,500 IOPS | Not computed | Not in 103, nor the refill | 41 to 47, and 25 for the refill |

| Change | Gain alone |
|---|---|
| The pass | The last of 16 groups returns after 14.0 s, in two waves |
| A copy reserves twice its largest log instead of 32 MiB | One wave: 7.8 s |
| 512 logs in a request, and half the overhead starts a load | 48 groups: 23.8 to 15.1 s |
| Required sorts | The bucket outage above. Before, runs were skipped even without a fault, whenever flushes jittered |
| A pack reads its logs together, in the order of the files | With 20,000 tenants, 2,720 to 1,360 operations a second, and a highest lag of 42 to 28 s |
| A compaction lets a log that returns to a lower position wait for the others | After an out-of-order catch-up, 32 passes to under 3 in a test |

## Wrong guesses

- **That a page's first window shows whether a scan pays.** A sparse group's page spans many windows, so none ever reached its threshold.
- **That a planned read can proceed if its window is loaded.** The window had often arrived after the plan, whose scattered reads then carried the member away from the pass.
- **That an empty page means that the logs are done.** With a short retention, a read that waited found its start trimmed, and the copy fell back to one log at a time.
- **That a third read of a window means a third pass.** Copies that start a moment later repeat only the first windows, and had those compacted for nothing.
- **That sorts must give way to every catch-up.** That held while a replay had to outrun the log. Now it only turns one write into a read and a write.

## What stands in the way

- **The median group of an unsorted snapshot cannot be within the limit.** Its appends are spread over the whole WAL, so every group ends with the pass, after at least the limit. The rest is about 1 s until the copies start, and a pass that read 75 to 110 MB/s on these cores.
- **Sorted snapshots also advance together,** up to 16 for each source and shard, so their median is near the last. Before, four ran at a time.
- With 48 groups, the source read the WAL about twice, because [the copies started at different times](bugs/urgent-snapshots-take-several-passes.md). A group of over 512 active logs still takes a second pass, or the compaction.
- A restarted node compacts its buffered entries at the lowest priority: 900 MB had not ended after 90 s. It takes no leadership for load meanwhile, so the archive does not wait.
- The payments' p99 beside required sorts was not measured, because the machine was too noisy.
