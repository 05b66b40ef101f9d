# A redaction overwrote the only copy of retained records

**Found by** a model that reviewed the [redaction of segments](trimmed-records-stay-in-bucket.md), which no release had.

**Symptom.** In a test, a bucket that damaged three uploads in a row left a segment's retained records unreadable.

**Cause.** The segment was verified only after it had been overwritten, and the good bytes were then dropped.

**Fix.** The new content is first stored and verified as a backup, which readers use if the segment is damaged, and from which the next expiry repairs it. Segments are redacted oldest first, so an interruption leaves a prefix removed, as a recovery expects. A block that compresses worse without its first append is tried with more encoder settings.

**Tests.** `TestDamagedUploadsOfARedactionLoseNoRecord`, `TestRedactionFitsABlockThatCompressesWorseWithoutItsFirstAppend`, `TestInterruptedRedactionHasRemovedAPrefixOfTheLog`, `TestBlockOverflowIsNoDamage`.

**Cost.** A second upload for each redaction, and one listing for each expiry. A read of a damaged segment makes a second request.

**Failed attempt.** A backup with its own name in its manifest. It is listed first, so by its code the restore of release 77f9a9b would take it for the head and restore a short log.

**A late upload** of a deposed leader can bring back expired appends. It has every retained one. They stayed until the next leader's first expiry, and now leave with a daily full pass: `TestExpiredSegmentsThatALateUploadBringsBackLeaveTheBucketWithinADay`.

## A block that fit no encoding kept its expired appends

**Cause.** A block's size cannot change, because cached manifests have the positions, and removing one small append frees less than the 16 bytes of the header.

**Fix.** The remaining appends then move behind the last block of the same object, and the block becomes a reference to them. The next redaction removes the superseded frame.
A reader needs two requests, between which the object can be replaced. So the reference has the frame's checksum, and a reader repeats both requests if the reference has changed.

**Failed attempt.** A reference without a checksum of its own. The test that damages each byte of the upload showed that a wrong position was not taken for damage, so readers ignored the backup.

**Rejected.** Padding, which existing segments lack. A second object, which is not replaced atomically with its segment. New positions, at which a cached manifest could find another valid block.

**Tests.** `TestRedactionRemovesAnExpiredAppendThatFreesNoSpace`, and the others in `relocation_test.go`.

**Cost.** Such a segment grows by at most one block, and a read of that block takes a second request.
