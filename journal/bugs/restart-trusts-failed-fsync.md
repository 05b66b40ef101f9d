# A restart trusted WAL frames whose fsync had failed

**Found by** a model that tested storage with a file system that injects errors.

**Symptom.** Without direct I/O, an fsync failed, the node exited and restarted, and the retry was acknowledged. After a power loss the append was on one disk, or on none if the fsync had failed on every node: 6 of 6 runs.

**Cause.** Linux marks the pages of a failed writeback clean. The restart read the frame from them, and its own fsync succeeded without writing anything.

**Fix.** Opening a file for direct I/O on such a filesystem evicts its clean pages, so the restart reads what the disk has. A start also rewrites the frames that are not known to be synced.

**Failed attempt.** The eviction alone (c27aeae) failed the finder's run, whose file system has its own cache. macOS has no such call either. The rewrite alone, which the finder proposed,
is not enough after ENOSPC: it fails again, and a full node must start.

**A full disk.** The start at first ignored an `ENOSPC` of the rewrite, so a filesystem with its own cache that was still full kept unsynced frames. That error now makes the start release a reserve and try again, like any other write.

**Cost.** A start writes its last flushes again. A copy-on-write filesystem that has no space for them even without the reserves keeps the node from starting.

**Test.** `TestRestartMakesTheFramesOfAFailedSyncDurable`, and `TestFallbackFromDirectEvictsCleanPages`, which cannot run on tmpfs.
