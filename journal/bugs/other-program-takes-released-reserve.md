# Another program could take a released reserve first

**Found by** the model that wrote the reserves, as a known limit.

**Symptom.** With a program that takes all free space a few times a second, a trim's checkpoint never succeeded, so the trim freed nothing.

**Cause.** The checkpoint was retried 750 ms after its reserve had been released.

**Fix.** In part. The checkpoint starts as soon as the reserve is removed. A program that is faster than one checkpoint still wins: blocks cannot pass from one
file to another, and writing each of a checkpoint's files into a renamed reserve would still give the rest of it away. Such a program also takes whatever a trim
frees.

**Inherent while that program runs.** Appends need free space, and the program takes every block that the node frees, so no order of writes ends the full disk. On a copy-on-write
filesystem the node cannot even save the trim, because each write needs a free block. On other filesystems a checkpoint that overwrites allocated files could, which would help only if the program stopped
before it had taken what the trim frees. That needs new formats for the checkpoint and both indexes, and was not built. Once the program has stopped, room for one checkpoint returns all of the trim's space and the reserves.

A released reserve also serves other work, and is gone afterwards. With a program that took the free space every 100 ms, a trim that followed a deletion and 60 entries had unsaved changes after 4 s in 43 of 80 simulated runs that sorted those entries, and in none of 80 that left them in the WAL.

**Tests.** `TestCheckpointOfATrimFollowsTheReleaseOfItsReserveAtOnce`, `TestTrimFreesItsSpaceOnceACheckpointFitsAfterTheReservesAreTaken`.

**Cost.** None.

**Expected to fail.** `TestTrimIsSavedBesideAProgramThatIsFasterThanACheckpoint`.
