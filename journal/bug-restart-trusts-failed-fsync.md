# A restart trusted WAL frames whose fsync had failed

**Found by** a model that tested storage with a file system that injects errors.

**Symptom.** Without direct I/O, an fsync failed, the node exited and restarted, and the retry was acknowledged. After a power loss the append was on one disk, or on none if the fsync had failed on every node: 6 of 6 runs.

**Cause.** Linux marks the pages of a failed writeback clean. The restart read the frame from them, and its own fsync succeeded without writing anything.

**Fix.** Opening a file for direct I/O on such a filesystem evicts its clean pages, so the restart reads what the disk has.

**Rejected.** Rewriting the unsynced end of the WAL at each start, as the finder proposed, needs free space on a copy-on-write filesystem, and a full node must start.

**Cost and limit.** Such filesystems cache less of the WAL. macOS has no such call, and was not tested.

**Test.** `TestFallbackFromDirectEvictsCleanPages`, which cannot run on tmpfs, and the finder's run on real processes.
