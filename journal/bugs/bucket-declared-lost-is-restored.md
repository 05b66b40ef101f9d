# A bucket that was wrongly declared lost is accepted by a restore

**Trigger.** `archive finish-move --old-bucket-lost` ends a move while the old bucket is only unreachable. It returns, and an operator restores from it.
A move that a node of c141ecf announces has the same result, if no node keeps the old URL.

**Effect.** The restore succeeds with the state at the move. So does a recovery on a survivor that has missed the move.

**Cause.** Only the old bucket can tell a restore that it was left, and it could not be written.

**Not built.** The leader could keep trying to store the record. That would leave only the time until it succeeds, but nodes would call a lost bucket's address for good,
and a [copy of a cluster](cluster-copy-marks-original-bucket.md) would mark the original bucket whenever it gained access.

**No fix from the bucket alone.** The old bucket has exactly the objects that it would have if the cluster had been lost at the move, and that restore must succeed. A flag for a bucket that is over an hour old would be needed for most real restores, so scripts would always pass it.
`fairlog restore` therefore prints the time of the newest change that it has found, by which an operator can recognize an outdated bucket.

**Test.** `TestBucketThatWasWronglyDeclaredLostIsRefusedAfterItsReturn`, an expected failure.
