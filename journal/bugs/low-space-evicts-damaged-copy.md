# Low space evicted records whose copy in a new bucket was truncated

**Found by** a model that tested real processes. **Fixed.**

**Symptom.** After a move to a slow server with a truncated segment, a node that was low on space evicted its records. Only the old bucket had them.

**Cause.** Under low space an eviction did not wait for the verification, and read nothing itself.

**Fix.** Every eviction first reads the manifests of its segments, 16 at a time, which shows a missing or truncated object. Waiting for the whole verification was not tried again: it had [filled the disks](verification-stops-evictions.md) without any fault.

**Cost.** See [the design](../archive-gaps.md).

**Tests.** `TestLowSpaceKeepsTheAppendsOfATruncatedSegmentThatIsNotYetVerified`.

**Limit.** Damage within a block is found only by the verification. The status tells the operator to keep the old bucket until that has ended.
