# A lost segment with only keys failed restores until a trim

**Found by** a model that reviewed [the handling of missing segments](../archive-gaps.md), on real processes.

**Symptom.** A tenant had only a fence in one hour, so that hour's segment had no record. The bucket lost that object. All records were readable and the disks had the fence, but every restore failed, and the status advised a trim of intact records.

**Cause.** Later manifests link to the segment, and a chain could only omit a prefix, by `first_sequence`.

**Fix.** The leader exports all keys. The segment that ends the export has a *bypass*: the link of the last segment below the gap, and the gap's last sequence number. Later manifests inherit it, and each search
replaces the links in that range by that one. A bucket that lacks the export also lacks the bypass, so its restore still fails, and a leader exports again.

A first version also bypassed a lost segment of the running export, and a restore then succeeded without its fences. `first_sequence` had the same flaw. An export now replaces only segments from before its start: `TestExportOfKeysDoesNotReplaceItsOwnLostSegment`.

| Rejected | Why |
|---|---|
| An empty segment under the missing name | A copy of the bucket with it but without the export restores without the fences, and no listing shows that |
| The missing segment's own keys under its name | It can have been part of an export of any size |
| Only the omitted sequence numbers in the head | Every search would pass them by a listing |

**Cost.** One export of the tenant's fences and trimmed keys, and about 60 bytes in each later manifest. It needs format version 5. Earlier releases ignore the bypass, and fail as before.

**Test.** `TestLeaderReplacesALostSegmentThatHasOnlyKeys`, also with a rollback to before the export, a verification and a recovery.
