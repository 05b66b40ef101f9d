# A recovery of a move's source discarded the longer copy in the target

**Found by** a model that tested the operator's tools. Three healthy disks had over 20 appends, and the recovered log had 1.

**Cause.** The recovery restarted the move at once, which drops the target. A survivor's own unfinished target was never adopted either.

**Fix.** From format version 3 the target stays until the source's recovery ends. The survivor asks every member of the target group, and copies the keys and the missing records from the longest log.
It first compares the last append that both have. A deposed leader's can differ, and the log is then [truncated](#a-target-that-is-lost-during-its-copy). An unfinished target on the survivor itself is adopted if it is the longest log.

Activating the target in its own group would save the copy, but its surplus keys would have to be removed by replicated commands.

**Four more paths.** The first two were known, and a model that reviewed the fix found the others.

| Path | Fix | Test |
|---|---|---|
| The target's group is rebuilt on another node | That node retains the unfinished target until the restarted move passes it or the source has a new epoch. It answers during its own recovery, so opposite moves cannot deadlock | `TestRecoveryOfBothGroupsOfAMoveKeepsTheLongerTarget` |
| A target on the survivor is shorter than the source with its uncommitted appends | The survivor asks itself like any other member | `TestRecoveryPrefersAShorterTargetToUncommittedAppends` |
| An empty learner's answer ended the wait | Only a current voter may answer that there is no target | `TestRecoveryWaitsForAReplicaThatHasTheTargetOfAMove` |
| The copy lacked the target's unflushed keys, so the retry of a trimmed append was stored twice | The answer waits for a checkpoint | `TestRecoveryCopiesTheUnflushedKeysOfTheTargetOfAMove` |

**Cost.** The source group waits until one replica of the target answers, or that group is recovered. A member that is down adds 10 s.

**Tests.** `TestRecoveryExtendsTheSourceOfAMoveFromItsTarget`, `TestRecoveryAdoptsAnUnfinishedTargetThatIsLongerThanItsSource`. The simulator's model now expects both.

**A limit of the model.** Of 4,000 recovery seeds, two failed at this change. In 3861 the model took the uncommitted appends of a source that was about to be replaced
for the tenant's log, which is corrected. In 695 the adopted target had only an unapplied skip to a trim at offset 22. The log rightly continued there,
but the model predicted a log's end from appends alone. It now keeps the appends that an adopted log has skipped. Seed 3336, which the model got wrong at 880b05e, passes only because its schedule has changed.

## A target that is lost during its copy

**Symptom.** A contradicted log was freed and copied whole from the target. If that lost its disks meanwhile, the log ended before the survivor's committed records.

**Fix.** The survivor removes only its uncommitted appends, and then copies the rest from the target as in any other case. The stores cannot truncate, so it copies the committed records and their keys to a backup log,
clears the log, and copies them back. The backup's ID is the log's with a high bit, so the metadata allocates none. The checkpoint's list of copied logs shows an interrupted truncation, and the log's end shows its half.

| Rejected by reading | Why |
|---|---|
| A truncation in the offset index | Every table, cursor and compaction would need a second bound for each log |
| Copying the target to the second ID, and the log from there | It needs room for both, because the old log cannot be freed in steps |
| Comparing with the target before the unapplied entries are applied | A second recovery finds them applied already |
| Copying all keys, and discarding the later ones | The mark of a discarded key could hide its committed retry in the target |

**Cost.** Two local copies of that tenant's stored records instead of one over the network. If the disk fills, each attempt frees what it has copied. A damaged append ends the local copy, and the target supplies the rest.

**Tests.** `TestRecoveryKeepsItsCommittedRecordsUntilItHasCopiedTheTarget`, with a crash at 15 points, and `TestRecoveryTruncatesALogThatExceedsTheFreeSpace`.
