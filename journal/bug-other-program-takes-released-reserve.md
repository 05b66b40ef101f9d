# Another program could take a released reserve first

**Found by** the model that wrote the reserves, as a known limit.

**Symptom.** With a program that takes all free space a few times a second, a trim's checkpoint never succeeded, so the trim freed nothing.

**Cause.** The checkpoint was retried 750 ms after its reserve had been released.

**Fix.** In part. The checkpoint starts as soon as the reserve is removed. A program that is faster than one checkpoint still wins: blocks cannot pass from one
file to another, and writing each of a checkpoint's files into a renamed reserve would still give the rest of it away. Such a program also takes whatever a trim
frees.

**Tests.** `TestCheckpointOfATrimFollowsTheReleaseOfItsReserveAtOnce`.

**Cost.** None.

**Expected to fail.** `TestTrimIsSavedBesideAProgramThatIsFasterThanACheckpoint`.
