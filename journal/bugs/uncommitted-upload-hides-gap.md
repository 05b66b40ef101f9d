# An uncommitted upload hid a lost segment from the audit

**Found by** a model that ran new simulator seeds: 91001160 at 9b457f48, one of 4,000.

**Symptom.** The bucket lost a segment. Ten minutes later a restore of its tenant still failed and named the offsets, but the status reported nothing. No answer was wrong.

**Cause.** The hourly audit compared only the sequence numbers of the listed segments. A leader had uploaded segment 9 and lost its leadership before the commit, and its successor uploaded another segment 9.
The bucket lost the second, and the listing still had that number. The leader had noticed the loss once, but a manifest records one gap, and an earlier gap replaced it.

**Fix.** The audit follows the chain's links through the listed page, and compares whole names.

**Rejected.** A restore that uses the other upload: it can be shorter. Deleting uncommitted uploads: one can arrive late.

**Cost.** One more manifest an hour for each 16 listed segments of a tenant, rounded up: about 63 for a full page.
The audit of a page ends at a missing or damaged manifest on its path. An older gap in that page is named once that one is resolved.

**Test.** `TestAuditFindsAMissingSegmentBesideAnUncommittedUploadOfItsSequenceNumber`. The seed passes at 9b457f48 with the fix.
