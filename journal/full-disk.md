# A full disk

## Problem

`TestFullDiskAllowsReadsRestartAndTrim` passed on its one seed and failed on more than half of 100 others (cd4b575). A node on a full btrfs exited.

## Causes and changes (beb8800)

| Cause | Change |
|---|---|
| Each boot began a new WAL segment, so a few restarts used up the reserve | A boot continues in the last segment, and the restart reserve shrinks instead of disappearing |
| The space for a trim's checkpoint had been used earlier and was not taken back | A separate trim reserve |
| On a copy-on-write filesystem an overwrite or an fsync can return ENOSPC, which the WAL took for a broken disk | The WAL writes its unsynced frames again, and acknowledges nothing until that succeeds |

Repeating only the fsync was not an option: the kernel may have dropped the dirty pages.

The first guess was that the allocation of spare segments took the reserve. It was wrong.

## Evidence

`vfs.Memory` has a copy-on-write mode, which the simulator also uses. The rewritten test passed 300 seeds on each kind of filesystem, and 20 of them run in CI.
On a btrfs loop device, cd4b575 exited. beb8800 served reads, refused appends with `DISK_FULL`, and freed space after a trim.
