# A recovery of a move's source discarded the longer copy in the target

**Found by** a model that tested the operator's tools. Three healthy disks had over 20 appends, and the recovered log had 1.

**Cause.** The recovery restarted the move at once, which drops the target. A survivor's own unfinished target was never adopted either.

**Fix.** From format version 3 the target stays until the source's recovery ends. The survivor asks every member of the target group, and copies the keys and the missing records from the longest log.
It first compares the last append that both have. A deposed leader's can differ, and the log is then copied whole, because the store cannot truncate. An unfinished target on the survivor itself is adopted if it is the longest log.

Activating the target in its own group would save the copy, but its surplus keys would have to be removed by replicated commands.

**Four more paths.** The first two were known, and a model that reviewed the fix found the others.

| Path | Fix | Test |
|---|---|---|
| The target's group is rebuilt on another node | That node retains the unfinished target until the restarted move passes it or the source has a new epoch. It answers during its own recovery, so opposite moves cannot deadlock | `TestRecoveryOfBothGroupsOfAMoveKeepsTheLongerTarget` |
| A target on the survivor is shorter than the source with its uncommitted appends | The survivor asks itself like any other member | `TestRecoveryPrefersAShorterTargetToUncommittedAppends` |
| An empty learner's answer ended the wait | Only a current voter may answer that there is no target | `TestRecoveryWaitsForAReplicaThatHasTheTargetOfAMove` |
| The copy lacked the target's unflushed keys, so the retry of a trimmed append was stored twice | The answer waits for a checkpoint | `TestRecoveryCopiesTheUnflushedKeysOfTheTargetOfAMove` |

**Cost.** The source group waits until one replica of the target answers, or that group is recovered. A member that is down adds 10 s.
If the target is lost while a log is copied whole, the log is shorter than the survivor's was, and is reported from its end.
`TestRecoveryKeepsItsCommittedRecordsUntilItHasCopiedTheTarget` is expected to fail for that. No fix has been built. The store can neither truncate nor rename a log,
so the copy needs a second log ID, which only the metadata allocates, and a checkpoint entry that survives a crash between the two copies.

**Tests.** `TestRecoveryExtendsTheSourceOfAMoveFromItsTarget`, `TestRecoveryAdoptsAnUnfinishedTargetThatIsLongerThanItsSource`. The simulator's model now expects both.

**A limit of the model.** Of 4,000 recovery seeds, two failed at this change. In 3861 the model took the uncommitted appends of a source that was about to be replaced
for the tenant's log, which is corrected. In 695 the adopted target had only an unapplied skip to a trim at offset 22. The log rightly continued there,
but the model predicted a log's end from appends alone. It now keeps the appends that an adopted log has skipped. Seed 3336, which the model got wrong at 880b05e, passes only because its schedule has changed.
