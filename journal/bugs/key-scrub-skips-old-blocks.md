# The key scrub could miss old blocks in a period

**Found by** a model that tested storage, by reading.

**Symptom.** A pass that reached the newest runs went on at a random block, not at the oldest.

**Cause.** The cursor was lost whenever a merge replaced its run, which happens to the newest runs every few seconds.

**Fix.** The cursor moves to the run after the replaced ones.

**Tests.** `TestScrubContinuesAfterTheRunThatAMergeReplaces`.

**Cost.** None.
