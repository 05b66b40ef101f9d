# A start trusted the pages of a failed writeback

**Found by** a model that tested real processes. **Fixed.**

**Symptom.** Two data directories were copied to thin volumes whose pool filled during the writeback. The nodes started and voted. After a power loss both were quarantined, and a recovery kept 20 of 40 acknowledged appends.

**Cause.** The start repeated its fsync after `ENOSPC`, as it repeats writes. Linux reports a failed writeback once and marks the pages clean, so the repetition succeeded. Later starts read those pages too.

**Fix.** `SyncContent` evicts the pages of each file after its sync, whether that has failed or not. The error of a file does not wrap `ENOSPC`, so the start fails. The next one reads what the disk has, and quarantines the directory if that is damaged. A directory bucket uses the same code.

**Cost.** A restart finds none of its files in the page cache. macOS cannot evict pages.

**Tests.** `TestSyncContentEvictsCleanPages` and `TestFailedWritebackIsNotRetriedAndEvictsCleanPages`. The case on thin volumes passes.
