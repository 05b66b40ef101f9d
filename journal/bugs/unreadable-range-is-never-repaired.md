# Five unreadable blocks were never repaired

**Found by** a model that tested storage.

**Symptom.** 20 KiB of bad blocks on the leader made a log unreadable, with no repair and no problem in the status.

**Cause.** More than four failed blocks in a read counted as a failure of the whole disk, which recorded no damage. Above 8,192 unreadable appends, and in an
index, `EIO` was dropped silently too.

**Fix.** Beyond four blocks the read tests the disk on other files, and reports damage if one is readable. An append beyond the limit of 8,192, or a block of an
index (`storage/unreadable.go`), is read again after a minute. If it still fails on a working disk, the directory is quarantined and refilled.

**Tests.** `TestLongUnreadableRangeIsRepaired`, `TestUnreadableAppendsBeyondTheRepairLimitQuarantineOnlyIfTheyLast`,
`TestOnlyALastingReadErrorOfAnIndexIsDamage`. `TestReadErrorsOfTheWholeDiskAreNotDamage` failed only the reads of the WAL, which is now a repairable range; it
fails all reads instead, with the same assertions. `TestUnreadableBlocksNeverQuarantine` is now `TestUnreadableBlockDoesNotQuarantineAtOnce`, with the same
body.

**Cost.** A lasting read error can now cause a refill.

**At a start, in a merge and in a load of filters,** `EIO` in an index still ended the process before that minute, so the node failed again after each restart.
A merge or a load whose read fails is now repeated after 10 s, which leaves the decision to the same check. `Open` repeats the read at once and, if only that read fails, after the minute.
A start on such a directory takes that minute longer. Quarantining at once was rejected: a short fault of shared storage would empty several nodes together.
Tests: `TestOpenQuarantinesOnlyAnIndexThatStaysUnreadable`, `TestOnlyALastingReadErrorOfBackgroundWorkStopsTheStore`.
