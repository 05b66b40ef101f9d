# A recovery read an outdated copy of the bucket

**Found by** a model that tested recovery on real processes. [An earlier fix](recovery-reads-abandoned-bucket.md) exposed it. It was not released.

**Symptom.** A group was lost during a change of `--archive-url`. Its recovery asked for the new URL, and then discarded all that had been archived since the first copy: 5 of 10 records.

**Cause.** The location proves that a bucket is the newest, not that the second copy has filled it.

**Fix.** A tenant from before the change needs evidence that was stored in the new bucket itself: a head that marks a verified chain, [its leader's list](recovery-ignores-complete-copy.md), or `completions/NONCE`.
The operator creates the last once the copy has ended, as the status says. A survivor with a new URL first announces it.
An upgrade has no earlier bucket, so the announcing node stores the object itself.

| Tried or rejected | Why |
|---|---|
| Waiting until the copy brings `url-changes/NEXT_ID-NONCE` from the old bucket (the first fix) | A copy in another order, or in parallel, brings it before the last segments |
| An inventory of the old bucket in that object (on paper) | Other nodes can still upload after the listing, and the new leaders delete listed objects |

**Tests.** `TestRecoveryWaitsForASecondCopyInAnyOrder`, and `TestRecoveryWaitsForTheSecondCopyOfTheBucket`, which now ends the wait with the object that the status names instead of the copied one.

**Cost.** A recovery before the end of the verification waits for the operator, also if the copy is complete or the survivor lacks nothing.
