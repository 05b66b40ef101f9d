# A node voted from files that nobody had synced

**Found by** a model's randomized faults on real processes. **Fixed.**

**Symptom.** Two data directories were moved with `cp -a`, as the runbook says. A power loss on all nodes 3 s later left their `identity` and index files empty.
Both were quarantined, and a recovery from the third node kept 20 of 40 acknowledged appends.

**Cause.** A start synced the directory, the WAL's last frames and what it wrote itself. It took every other file for durable because fairlog had once synced it.
The simulator's copies were durable too, so it could not find this.

**Fix.** `FS.SyncContent` runs under the directory's lock, before anything is read. It syncs each of fairlog's files and subdirectories, the directory, and its ancestors on that filesystem.
It skips foreign files and `lost+found`, which the node's user may be unable to open.

| Option | Result |
|---|---|
| `sync` in the runbook | Leaves the default unsafe |
| One `syncfs` | Not measured. It also waits for every other program's writes on that filesystem, misses a subdirectory on another one, and macOS lacks it |
| An fsync of each file, 32 at a time | Chosen. 10,000 clean files take 0.35 s on ext4 on a shared virtual disk, and 0.27 s with 64 at a time |

**The archive.** A `file://` bucket had the same flaw: the leaders verified an operator's copy from the page cache, after which the old bucket may be deleted.
A move of the archive now syncs the new bucket before any node uses it (`Bucket.Sync`). A start does not, because a bucket can have millions of files.
Segments that are copied later [are synced when a leader reads them](late-bucket-copy-is-not-synced.md).

**A failed writeback** of the copy [went unnoticed](start-trusts-failed-writeback.md) at first.

**Tests.** `TestPowerLossAfterAStartOnAnUnsyncedCopyLosesNothing`, and the random fault "start from an unsynced copy", with which 11 of 100 seeds failed without the sync.
The real filesystem was checked by hand, with ext4 images whose unsynced writes are dropped.

**Review.** The code was read, and no gap was found. No power loss was tried: the restarts of the review ran on tmpfs.
