# No restore returned the records above a gap

**Found by** the model that built [the handling of missing segments](../archive-gaps.md).

**Symptom.** The bucket lacked a segment or a pack in the middle of a log, and the cluster was lost. The tenant's restore failed, although the bucket had all later records.

**Cause.** A log has consecutive offsets, so it can only start above the gap. A running cluster gives a gap up by exporting the keys of the trimmed records from its disks. The bucket alone lacks those of the missing object.

**Fix.** The error names the offsets and `--skip-gaps`. That option reads all manifests, and raises the log's start to the end of the last gap in the appends. The earlier appends are sent as trimmed ones, so their keys and stream versions stay.
A gap with only keys raises nothing. The result names the start and the loss.

From format version 5, a repeated restore refuses a tenant that starts above the archive's log. It would otherwise report the shortened log as complete, once the object has returned or without the option.

A random seed found a flaw in the first version. Below a missing segment of an unfinished repair, the search met the superseded segments, which had records beyond the head's end, so the restore would have failed.
It now omits those: `TestRestoreThatSkipsGapsOmitsTheSegmentsThatARepairHasSuperseded`.

A model that tested the option on real processes found a worse one. A stream's version is the last consecutive one above its floor, so the missing versions hid the restored ones above them, and stale writers repeated those.
After a loss, the restore now reads all blocks once more, and stores a floor for each stream: its highest version below the log's start. `TestRestoreThatSkipsGapsContinuesEachStreamAtItsHighestVersion` covers it, and the random seeds audit those streams.

| Rejected | Why |
|---|---|
| Skip by default | Exit code 0 with a short log is a wrong answer |
| Raise the key horizon above the gap | A dated retry of a lost append would get `KEY_EXPIRED`, but the intact keys below the gap would be dropped, and their undated retries stored twice |
| Keep the records on both sides | The replicas have no form for a hole, and the restored cluster's archive could never close it |

**Cost.** An option. What only the missing objects had is lost as the last seconds of any restore are: a retry is stored anew, and a stream's last versions repeat. A repetition does not notice that an object with only keys has returned.

**Tests.** `TestRestoreReadsTheIntactSegmentsAboveAGap`, `TestRestoreThatSkipsGapsStartsDirectlyAboveTheLastMissingRecord` with random losses, and on real processes `TestRestoreThatSkipsGapsStartsAboveAMissingSegment` and `TestRestoreThatSkipsGapsStartsAboveAMissingPack`.
