# A move delayed erasures by an hour

**Found by** a model that tested the archive.

**Symptom.** Deleted tenants left the bucket after 240 intervals instead of 12.

**Cause.** A pack waited for the hourly segment of a tenant that had moved away, and the segments of all later deletions waited for that pack.

**Fix.** A group copies what other groups' tenants need to a new pack. It also flushes its logs if its packs have a deleted tenant that had moved. Segments are erased without waiting for the packs.

**Tests.** `TestMoveDoesNotDelayAnErasure`.

**Cost.** The group reads all manifests of its packs during such an erasure.
