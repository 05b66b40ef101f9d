# A redaction overwrote the only copy of retained records

**Found by** a model that reviewed the [redaction of segments](bug-trimmed-records-stay-in-bucket.md), which no release had.

**Symptom.** In a test, a bucket that damaged three uploads in a row left a segment's retained records unreadable.

**Cause.** The segment was verified only after it had been overwritten, and the good bytes were then dropped.

**Fix.** The new content is first stored and verified as a backup, which readers use if the segment is damaged, and from which the next expiry repairs it. Segments are redacted oldest first, so an interruption leaves a prefix removed, as a recovery expects. A block that compresses worse without its first append is tried with more encoder settings. If none fits, the other blocks are redacted, and the status names this one until more of it has expired.

**Tests.** `TestDamagedUploadsOfARedactionLoseNoRecord`, `TestRedactionFitsABlockThatCompressesWorseWithoutItsFirstAppend`, `TestInterruptedRedactionHasRemovedAPrefixOfTheLog`, `TestBlockOverflowIsNoDamage`.

**Cost.** A second upload for each redaction, and one listing for each expiry. A read of a damaged segment makes a second request.

**Failed attempt.** A backup with its own name in its manifest. It is listed first, so by its code the restore of release 77f9a9b would take it for the head and restore a short log.

**Open.** A block that fits no encoding keeps its expired appends. Its size cannot change, because cached manifests have the positions. Removing one small append frees less than the 16 bytes of the header, as `TestRedactionRemovesAnExpiredAppendThatFreesNoSpace` shows.

**Left.** A deposed leader's late upload can bring back expired appends until the next leader's first expiry. It has every retained one.
