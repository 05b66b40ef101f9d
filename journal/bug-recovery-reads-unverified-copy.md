# A recovery read an outdated copy of the bucket

**Found by** a model that tested recovery on real processes. [An earlier fix](bug-recovery-reads-abandoned-bucket.md) exposed it. It was not released.

**Symptom.** A group was lost during a change of `--archive-url`. Its recovery asked for the new URL, and then discarded all that had been archived since the first copy: 5 of 10 records.

**Cause.** The location proves that a bucket is the newest, not that the second copy has filled it.

**Fix.** A tenant from before the change needs a head that marks a verified chain. Otherwise the recovery waits for `url-changes/NEXT_ID-NONCE`, which nodes store only in the old bucket.
The second copy brings it, last if it goes by name. If no node has stored it, the operator creates it, as the status says. A survivor with a new URL first announces it.
An upgrade has no earlier bucket, so the announcing node stores the object itself.

**Test.** `TestRecoveryWaitsForTheSecondCopyOfTheBucket`.

**Cost.** Such a recovery waits for the second copy, also if the survivor lacks nothing.

**Open.** A copy is not atomic. One that runs in another order, or in parallel, can bring the object before the last segments, and a waiting recovery then continues too early.
`TestRecoveryWaitsForASecondCopyInAnyOrder` is expected to fail.
