# A lost segment with only keys fails restores until a trim

**Found by** a model that reviewed [the handling of missing segments](../archive-gaps.md), on real processes. **Open.**

**Trigger.** A tenant has only a fence in one hour, so that hour's segment has no record. Later segments are evicted, and the bucket then loses that one object. A rollback of the bucket loses the head too, which is repaired.

**Effect.** All records are readable and the disks have the fence, but every restore of the tenant fails. The status advised a trim to the gap's offset, without saying that this deletes intact records. It now says to save those first.

**Cause.** Later manifests link to the segment, and a chain can only omit a prefix, by `first_sequence`.

**Not built.** After an export of all keys, the leader could store an empty segment under the missing name. A copy of the bucket that has this segment but not the export would then restore without the fences, and report nothing.
A list of omitted segments in the head would be safe, but every search of a chain would have to pass them by a listing.

**Test.** `TestLeaderReplacesALostSegmentThatHasOnlyKeys`, an expected failure.
