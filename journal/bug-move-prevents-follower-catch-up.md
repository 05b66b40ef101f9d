# A follower's snapshot followed a running move

**Found by** a model that tested limits.

**Symptom.** A follower that needed a snapshot stayed 5 million keys behind a move into its group, for as long as the move copied keys.

**Cause.** A move adds keys in hash order, and the snapshot exported them in hash order at the same rate, so its cursor never reached the end.

**Fix.** The export of an importing log finds the highest hash at its first page, carries it in the cursor, and ends there. The follower gets the later keys by replay.
With only that, a real follower's replay was abandoned for a second snapshot, which copied all keys again. So a leader abandons no replay while its group has an importing log.

**Tests.** `TestExportPresentEndsBesideARunningImport`, `TestFollowerReplaysInsteadOfCopyingTheKeysOfARunningMove`.

**Open.** Each snapshot still copies all keys of an importing log. If one takes longer than the leader keeps its WAL, the follower is current only after the move.
Pausing the move was rejected: the group's other writes would outrun the snapshots too, and the move would then never end.

**Cost.** About 25 small reads at the first page, and one for each further run. The cursor is opaque to its receiver, so earlier releases accept it.
`TestRepeatedSnapshotFetchesNoKeysOfAnUnchangedImportingLog` shows the repeated copy, and is marked as expected to fail.
