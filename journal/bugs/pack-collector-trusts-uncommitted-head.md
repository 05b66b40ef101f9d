# The packs of a moved tenant were deleted for an uncommitted segment

**Found by** a model that tested the archive, from reading. A simulator test confirmed the deletion.

**Symptom.** By the code, two later segments can end below that segment, as with smaller objects or the keys of a trim. Until the chain had caught up, a restore would then be short, or fail at the gap.

**Cause.** A group took the chain of a tenant that had left it from the newest segment in the bucket.

**Fix.** It also asks the leader of the tenant's group for its applied state, and counts only what both have.

**Rejected.** Trusting only the segment before the newest. An idle tenant's packs would stay, with its trimmed records.

**Cost.** Those packs stay one more minute, and for as long as that group has no leader or one of an earlier release.

**Test.** `TestPacksOfAMovedTenantStayUntilASegmentIsCommitted`.
