# A follower's snapshot followed a running move

**Found by** a model that tested limits.

**Symptom.** A follower that needed a snapshot stayed 5 million keys behind a move into its group, for as long as the move copied keys.

**Cause.** A move adds keys in hash order, and the snapshot exported them in hash order at the same rate, so its cursor never reached the end.

**Fix.** The export of an importing log finds the highest hash at its first page, carries it in the cursor, and ends there. The follower gets the later keys by replay.
With only that, a real follower's replay was abandoned for a second snapshot, which copied all keys again. So a leader abandons no replay while its group has an importing log.

**Tests.** `TestExportPresentEndsBesideARunningImport`, `TestFollowerReplaysInsteadOfCopyingTheKeysOfARunningMove`.

**Repeated snapshots** still copied all keys of an importing log. If one took longer than the leader keeps its WAL, so did the next, and the follower was current only after the move.
A leader now remembers how many keys its index had stored at each of its last 64 snapshots, and each run knows its newest key by that count. A follower sends its applied index, and gets only the runs with later keys.
A merge of old and new runs, or a new leader, causes one more whole copy. A bound by commit time or hash was rejected: every run of an import spans all times, and each round of a move starts again at the lowest hash.
Pausing the move was rejected too: the group's other writes would outrun the snapshots, and the move would then never end.
`TestRepeatedSnapshotFetchesOnlyTheNewKeysOfAnImportingLog` shows it. The effect was not measured on real processes.

**Cost.** About 25 small reads at the first page, and one for each further run. The cursor is opaque to its receiver, and earlier releases ignore the applied index.
