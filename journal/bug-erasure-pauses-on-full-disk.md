# An erasure paused while the disk was full

**Found by** the model that wrote the erasure, as a known limit.

**Symptom.** A deleted tenant's records stayed on a full disk without a time bound.

**Cause.** An erasure replaces WAL segments and rewrites files, and did not run at the level `full`, although a large disk has 512 MiB free there.

**Fix.** In part. The deletion's whole blocks are now freed by holes, which often ends the level. At that level an erasure starts with six segments of free
space and goes on down to three. Still open: a disk with less, a key run that needs more to be rewritten, and a full follower, which is sent no entries and so
does not learn that it may erase. No bound is possible there, and `erasure_overdue` reports it.

**Tests.** `TestErasureEndsOnAFullDiskThatHasRoomForSomeSegments`.

**Cost.** One more WAL segment on a full disk during an erasure.

**Expected to fail.** `TestErasureEndsOnAFullDiskWithoutRoomForSegments`.
