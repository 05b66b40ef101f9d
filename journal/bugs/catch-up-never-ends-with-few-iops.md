# With a short retention and 3,000 IOPS, a catch-up did not end under load

Found by a model that tested catch-ups on real processes. **Fixed.**

**Symptom.** Three nodes have modelled disks of 125 MB/s and 3,000 IOPS, 32 groups, and 10,000 appends/s of 1 KB. One is killed and restarted. Its groups keep two current replicas, and `safe-to-stop` stays false for another node. One run each:

| Retention | Outage, s | Catch-up |
|---|---|---|
| 15 s | 25 | Only after 135 s of load had ended |
| 50 s, beside imports of 8 MB/s | 15 | 44 s after 142 s of load had ended |
| 15 s, without the limit of IOPS | 25 | 8 s |
| 1 h | 25 | 8 s |
| 1 h, beside imports of 17 MB/s | Not recorded | Not in 52 s of load |

**Cause.** Each group read its own entries, which are about 32 KB apart in the WAL. The IOPS that the WAL leaves allow fewer reads a second than a leader's 16 groups make entries.
Those reads also congested the disk, so that sorts stopped. A snapshot did not help: records that expire within a minute are never sorted, so it took the same reads. See also [the earlier fixes](capacity-lost-after-failovers.md).

**Fix.** No format or message changes.

| Change | Reason |
|---|---|
| The replays for one peer share one pass over the WAL (now `replayPasses`) | Adjacent entries of different groups take one read, whatever the retention |
| So do the replays that would spare the commits a slow disk, which are now paced | A leader whose own disk was briefly flagged slow read for all groups separately and at once, which kept it slow. The last case above took 27 s with that, and 11 s without |
| No snapshot replaces a replay that waits for the leader's disk while retained records there are unsorted | The earlier check saw only the follower's oldest entry, whose record was trimmed. One such snapshot took most reads, so the other replays lost ground and became snapshots too. The simulated test did not end |

On real processes, on a machine that other work shared. A figure in parentheses is from a build without the third change:

| Retention | Outage, s | Catch-up, s |
|---|---|---|
| 15 s | 25 | 5 |
| 50 s, beside imports of 8 MB/s | 15 | 8 (12). Without the fix, not in 30 s |
| 1 h, beside imports of 17 MB/s | 15 | 9 (11) |
| 15 s | 45, so that all groups need snapshots | (10) |

Two workloads ran on three nodes with a quarter of their load, once for each build:

| Workload | Before | With the fix |
|---|---|---|
| `failover.yaml`: the two catch-ups, s | 8.7, 12.0 | 7.6, 12.4 |
| Its p99, ms | 18.6 | 14.6 |
| Its recovery ratio, which misses 0.95 at this size although the catch-ups have ended. That was not traced | 0.88 | 0.89 |
| `slow-disk.yaml`, shortened to 85 s, on modelled disks: p99, ms | 11.3 | 9.3 |
| Its peak RSS, MiB | 650 | 731 |

**Cost.** A peer's groups catch up together instead of four at a time, so one with a small lag waits for the pass to reach it. A leader holds up to 4 MiB of loaded entries for each lagging peer.

**Failed attempt.** Leaders sorted expiring records too while a follower lagged ("Sort expiring appends while a follower lags"). The simulated test took 3 s, and the first case 5 to 13 s.
Neither case with imports ended in 45 s: most groups had under 4,096 entries on disk, so they replayed, and that stopped the sorts. The peak RSS with a retention of 50 s was 913 MiB, against 411 with the fix.

**Tests.** `TestFollowerCatchesUpFromDisksWithFewReadsPerSecond` takes 10 to 11 s with either retention. Before, it took 4 s with 1 h, and had not ended after 30 s with 15 s. `TestDamagedEntryInAMergedReadCausesASnapshotOfItsGroupOnly` covers a failed read.
