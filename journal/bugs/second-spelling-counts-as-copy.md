# A second spelling of the new URL counted as the second copy

**Found by** a model that tested recoveries on real processes. It was a gap in [an earlier fix](recovery-reads-unverified-copy.md), and was not released.

**Symptom.** During a change of `--archive-url`, one node got `file:///new` and the others `file:///new/`. A recovery used the outdated copy, and kept 5 of 10 archived records.

**Cause.** The second spelling is another change. The first node recorded it in `url-changes/` of its own bucket, where a recovery took the object as evidence of the second copy.

**Fix.** In a bucket that has the new location, a node stores the evidence, now `completions/NONCE`, only if the location of its own URL is the archive's first, or has its object there too.

**Rejected on paper.** Never storing it in such a bucket: a recovery after a mere change of the spelling would wait for a copy that nobody makes. [A later bug](reverted-url-counts-as-complete.md) made this the fix.

**Cost.** Until the chains are verified, a recovery can [wait for the operator](recovery-ignores-complete-copy.md).

**Test.** `TestSecondSpellingOfANewURLIsNoEvidenceOfACopy`.
