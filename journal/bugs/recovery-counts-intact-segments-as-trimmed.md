# A recovery counted intact segments as trimmed

**Found by** a model that analyzed the causes of the fourth release's bugs, in the simulator.

**Symptom.** The survivor was copying a snapshot, and the tenant's newest segment was missing, as after the runbook's advice for a damaged one. The log then started at offset 6 instead of 0, whatever its hold, and the earlier segments would expire.

**Cause.** A copy skips evicted and trimmed appends alike. The recovery took every skipped append that the chain did not reach for a trimmed one, and a trim covers all earlier records.

**Fix.** If the chain retains records, the skipped appends count as evicted. The head then names a segment that does not exist, so the leader [continues the chain and reports the gap](../archive-gaps.md).
A replica saves those starts of an offered snapshot that lie beyond their chains, and only such a start makes it a trim.

**Tried.** A gap in every case, without the saved starts. A trim during an outage of the bucket then made restores fail, which `TestRestoreAfterARecoveryFromAPartialCopyRepeatsNoStreamVersion` showed.

**Cost.** Two lists in the checkpoint, which are empty unless a trim has overtaken the archive. Such a trim is undone, and shows as a gap, if it happened during the copy or before an unfinished move.
If the missing segment returns, its records are readable, but restores fail until the gap is trimmed, because the head's true name is unknown.

**Tests.** `TestRecoveryFromAPartialCopyCountsNoArchivedRecordAsTrimmed`, `TestRecoveryCountsNoFreedRecordAsTrimmedBesideAMissingHead`.
