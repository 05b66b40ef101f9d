# A bucket that was wrongly declared lost is accepted by a restore

**Trigger.** `archive finish-move --old-bucket-lost` ends a move while the old bucket is only unreachable. It returns, and an operator restores from it.
A move that a node of c141ecf announces has the same result, if no node keeps the old URL.

**Effect.** The restore succeeds with the state at the move. So does a recovery on a survivor that has missed the move.

**Cause.** Only the old bucket can tell a restore that it was left, and it could not be written.

**Fix.** The metadata keeps `is_handover_waived`, from format version 5. While it is set, the metadata leader tries once in each archive interval to record the move in the old bucket.
It writes only to a bucket that has the earlier location, so a later owner of the bucket's name gets nothing but reads. Failures pause no upload.

**Cost.** One failing request in each interval, until the next move. A [copy of a cluster](cluster-copy-marks-original-bucket.md) that has declared the original bucket lost marks it when it gains access,
which the original's status reports.

**No fix for the rest.** Until a node can write to it, the old bucket has exactly the objects that it would have if the cluster had been lost at the move, and that restore must succeed.
A restore has no other input. That also covers a statement below format version 5, a move by c141ecf, and a further move before the return: the metadata then has no URL, or no sign that the record is missing.
Recording every finished move again would undo an operator's deletion of a copy's record.
A flag for a bucket that is over an hour old would be needed for most real restores, so scripts would always pass it.
`fairlog restore` therefore prints the time of the newest change that it has found, by which an operator can recognize an outdated bucket.

**Test.** `TestBucketThatWasWronglyDeclaredLostIsRefusedAfterItsReturn`, which was an expected failure. It now also restarts all nodes, and waits for the record.

**Expected to fail.** `TestBucketThatWasDeclaredLostIsRefusedWhileNoNodeCanWriteIt`.

**Also open,** by a second model's reading: `startArchive` forgets the waiver and the previous location whenever it records a new location, also under the same URL. The old bucket is then never marked. It has no test.
