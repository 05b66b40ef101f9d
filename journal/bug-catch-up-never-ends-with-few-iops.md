# With a short retention and 3,000 IOPS, a catch-up does not end under load

Found by a model that tested catch-ups on real processes. **Open.** a73ad9d has it too.

**Symptom.** Three nodes have modelled disks of 125 MB/s and 3,000 IOPS, 32 groups, and 10,000 appends/s of 1 KB. One is killed and restarted. Its groups keep two current replicas, and `safe-to-stop` stays false for another node. One run each:

| Retention | Outage, s | Catch-up |
|---|---|---|
| 15 s | 25 | Only after 135 s of load had ended |
| 50 s, beside imports of 8 MB/s | 15 | 44 s after 142 s of load had ended |
| 15 s, without the limit of IOPS | 25 | 8 s |
| 1 h | 25 | 8 s |
| 1 h, beside imports of 17 MB/s | Not recorded | Not in 52 s of load |

**Cause.** Records that expire within a minute are not sorted (`selectSortInputs`). A group's entries are about 32 KB apart in the WAL, so a replay takes a disk read for every one or two, and a snapshot reads the same scattered records. A snapshot then ends with a lag beyond the WAL's cache, and the replay after it gains slowly or not at all. `AbandonScatteredReplays` gives no snapshot of unsorted records, and `AbandonLongReplays` waits for a lag of 8 MiB more than the group retains. This is from the code and the controls. See also [the earlier fixes](bug-capacity-lost-after-failovers.md).

**Attempt, not merged.** In `addToRun` and `selectSortInputs`, a leader sorts expiring records too if three conditions hold: the position of `PinCache` is over half a run before the WAL's end, the WAL writes under 32 MB/s, and a log's appends are on average over `maxGapBytes` apart. No format or command changes.

| Variant, one run each | The simulated test | The first case above | Worst p99 of 5 s, ms |
|---|---|---|---|
| The first two conditions | 3 s | 5 s | 13 |
| All three | Passes | 5 s | 14 |

The first variant failed `TestFollowerGetsNoSnapshotOfUnsortedRecords`, because it also sorts a single tenant's adjacent records. The second passed the whole simulator package, but too late for a review. It writes those records twice during a lag. `failover.yaml` and `slow-disk.yaml`, where sorts could compete with a catch-up, were not run, nor were the cases with imports.

**Test.** `TestFollowerCatchesUpFromDisksWithFewReadsPerSecond`. With a retention of 1 h it catches up in 4 s. With 15 s it has not after 30 s, which is an expected failure.
