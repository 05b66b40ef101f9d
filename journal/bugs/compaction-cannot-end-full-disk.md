# Compaction failed forever on a disk without free space

**Found by** a model that tested storage.

**Symptom.** After a trim of 70%, every compaction got `ENOSPC`, and the reserves stayed unused.

**Cause.** No reserve served compactions, and a partial compaction took space but freed none until its whole source was copied.

**Fix.** Holes need no space ([trim-frees-no-space](trim-frees-no-space.md)), and they also free the part of a source that a partial compaction has copied.
While space is low, a checkpoint follows each compaction at once, the next one waits for it, a table is pruned as soon as that frees a segment, and `ENOSPC`
releases the general reserve.

**Tests.** `TestTrimOfAMinorityOfTheBytesEndsAFullDisk`, whose disks have no free byte.

**Cost.** More checkpoints while space is low.
