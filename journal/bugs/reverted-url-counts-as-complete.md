# The return to an earlier bucket counted as a complete copy

**Found by** a model that tested recoveries on real processes. It was a gap in [an earlier fix](second-spelling-counts-as-copy.md), and was not released.

**Symptom.** A rolling change from bucket A to B was reverted with the spelling `A/`. A recovery before the second copy did not wait, and kept 5 of 10 archived records.

**Cause.** A node that had kept A found the location of `A/` in its bucket, took that for a mere change of the spelling, and stored `completions/NONCE`.

**Fix.** Such a node stores no completion, because it [cannot know](recovery-accepts-copied-location.md) which buckets were used meanwhile.
It also resumed its uploads to A under B's location once a copy had brought that object, so that both buckets grew. A node whose bucket has lacked a location now announces its URL again, as after a restart.

**Rejected on paper.** The finder's patch withheld the completion only after a failed probe. It omits a node that was cut off while B was in use.

**Cost.** After a change of the spelling, a recovery waits for the operator until the chains are verified.

**Tests.** `TestSecondSpellingOfANewURLIsNoEvidenceOfACopy`, which now allows no completion, and `TestNodeAnnouncesItsURLAgainAfterACopyOfAMissingLocation`.

A copy that brings B's location to A before a running node with A has looked for it needed [another fix](copied-location-keeps-old-bucket-in-use.md).
