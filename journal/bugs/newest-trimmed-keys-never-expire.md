# The keys of the newest trimmed appends never expired

**Found by** a model that tested changes of `--archive-url`, as a lead. A simulator test confirmed it.

**Symptom.** After a trim in a log with later records, the last trimmed append stayed in the bucket until another trim. So could those of the 10 minutes before it.

**Cause.** The key horizon stopped at the commit time of the last trimmed append, which a retained one can share. An advance of under 10 minutes was not proposed, even if no other would follow.

**Fix.** Once that append is old enough, the leader searches for a retained one with its commit time. If there is none, the horizon passes that time by 1 ns, and otherwise it reaches it.
That advance is proposed at any size. No command changes.

**Failed attempt.** The first version proposed the earlier limit during the search, which cost a second entry and a second pack.
It also failed `TestPartHasTheDateOfItsKeyHorizon`, whose setup needs a pack to precede a segment after an outage, and so depends on the simulator's timing.

**Cost.** One search after a trim or a leader change, at most every 10 minutes for each log, or every minute while it fails. It downloads one block if the log's start is evicted.

**Tests.** `TestNewestTrimmedAppendsLeaveTheBucket`, and `TestRetainedAppendWithTheCommitTimeOfATrimmedOneKeepsItsKey`, which fails if the search's result is ignored.
`TestExpiredAppendsLeaveASegmentThatRetainedOnesKeep` and `TestExpiredAppendsLeaveThePacksFromBeforeARecovery` required the last trimmed append to stay, and now require its removal.

**Second fix.** The appends of one entry shared a commit time, so 4 trimmed ones stayed with its retained one. From format version 3, the leader gives each append of a log 1 ns more than the one before it in the entry.
No command or format changes. `TestTrimmedAppendInTheEntryOfARetainedOneLeavesTheBucket` covers it. The three tests that need equal commit times now store them at format version 2, with the same checks.

**Expected to fail.** `TestTrimmedAppendWithTheCommitTimeOfARetainedOneLeavesTheBucket`, for appends from before format version 3.
A horizon is a commit time, so their keys stay, and a restore derives those keys from the appends. They would need an offset in the horizon, in the replicated state and in the archive's format, which was not built.
The cause is in the data of earlier releases, and ends with the next trim beyond that entry. Dropping those keys by their time would drop the retained append's too, and moving the trim to the entry's bound would keep or delete other records than requested.
