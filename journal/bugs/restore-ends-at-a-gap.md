# No restore returns the records above a gap

**Found by** the model that built [the handling of missing segments](../archive-gaps.md). **Open.**

**Trigger.** The bucket lacks a segment in the middle of a log, and the cluster is lost before an operator has copied that segment or trimmed the tenant beyond it.

**Effect.** The tenant's restore fails and names the object. The records below the gap can be restored from a copy of the bucket without the later objects. Those above it cannot, although the bucket has them.

**Cause.** A log has consecutive offsets, so it could only start above the gap. A running cluster gives a gap up by exporting the keys, fences and stream versions of the trimmed records from its disks. The bucket alone lacks those of the missing segment.

**Not built.** A restore that starts above the gap would store a retry of a lost append again, forget fences, and could repeat a stream's versions. It would need a new option by which the operator accepts that.

**Test.** `TestRestoreReadsTheIntactSegmentsAboveAGap`, an expected failure.
