# One unreadable dead block stopped every erasure

**Found by** a model that tested storage.

**Symptom.** An erasure failed every 3 s on one block, and never reached the other files.

**Cause.** Zeroing reads a dead range before it writes, and always chose the first pending table. Likewise one failed file removal blocked erasures until a
restart, and a failing compaction was chosen again forever.

**Fix.** A table with an unreadable dead range is compacted, which deletes its files. Overwriting the block blindly was rejected: it can hold live bytes, and
the error can be temporary. A table on which any task fails is left out for 15 s and then taken alone. A failed removal is retried.

**Tests.** `TestErasureOutlastsAnUnreadableDeadRangeAndAFailedRemoval`.

**Cost.** One table is rewritten for such a block.
