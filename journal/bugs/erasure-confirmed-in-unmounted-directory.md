# An erasure was confirmed in an unmounted directory

**Found by** a model that tested the archive.

**Symptom.** `erase_time` was set, and the segments stayed permanently.

**Cause.** The deletion marker went to the bare mount point, whose listings were empty.

**Fix.** See [the marker](packs-committed-to-unmounted-directory.md).

**Tests.** `TestEveryOperationFailsInABucketWithoutTheArchive`.

**Cost.** None.
