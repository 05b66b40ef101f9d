# A tenant's first upload reported a verification

**Found by** a model that tested changes of `--archive-url` on real processes. It was not released.

**Symptom.** Long after a change, the first append of each older tenant raised the critical `archive_lagging`: in 58 of 120 statuses, with 30 such tenants in a minute.

**Cause.** The first upload was a pack, and only a segment records its location.

**Fix.** The first segment of such a tenant is due at once, an interval before its pack. It followed the pack anyway.

**Rejected on paper.** The finder's patch made the segment due instead of the pack. A burst of such tenants would then be archived late.

**Cost.** None in requests. If the segment takes more than an interval, the pack is still uploaded, and the problem shows until the segment follows.

**Test.** `TestFirstUploadAfterAChangeOfTheURLNeedsNoVerification`.
