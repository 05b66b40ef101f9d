# An erasure paused while the disk was full

**Found by** the model that wrote the erasure, as a known limit.

**Symptom.** A deleted tenant's records stayed on a full disk without a time bound.

**Cause.** An erasure replaces WAL segments and rewrites files, and did not run at the level `full`, although a large disk has 512 MiB free there.

**Fix.** In part. The deletion's whole blocks are now freed by holes, which often ends the level. At that level an erasure starts with six segments of free
space and goes on down to three.

A full follower is sent no entries, so it never dropped the log and erased nothing, whatever room it had. It now starts an erasure when it frees a log that an offered snapshot lacks.
It keeps the log's key index, because it may still replay the entries before the deletion, and so it confirms nothing until it has caught up.

**Tests.** `TestErasureEndsOnAFullDiskThatHasRoomForSomeSegments`, `TestFullFollowerErasesTheRecordsOfADeletedTenant`.

**Cost.** One more WAL segment on a full disk during an erasure. A follower that is low on space and needs a snapshot can erase twice.

**Open.** A disk with less room, a key run that needs more to be rewritten, and a full follower's key index and unapplied entries. `erasure_overdue` reports them.

**Attempts with less room**, on the simulated disk with 20 seeds for each case. After the erasure the node wrote 60 entries and a trim.

| Free segments to start | Disk | Erased | WAL stalled | Trim not saved |
|---|---|---|---|---|
| 6, kept | 0 to 2 free segments | 0 of 240 | 0 | 0 |
| 2 (the commit "Try an erasure with two segments of free space") | The same | 240 | 35 | 36 |
| 6, kept | Another program takes the free space every 250 ms | 0 of 80 | 0 | 0 |
| 0 | The same | 0 of 80 | 80 | 80 |

The erasure then takes the space that votes and trims need, and a trim is what ends a full disk. Erasing without space needs formats in which WAL frames and key runs can be overwritten in place.

**Expected to fail.** `TestErasureEndsOnAFullDiskWithoutRoomForSegments`.
