# `APPENDS` omitted the appends that were stored after `LEADERSHIP_LOST`

**Found by** a model that used the product as a new user would.

**Symptom.** Both followers were paused for 3 s. The log then had 106 appends, and the history 102.

**Cause.** An append was counted when its leadership applied it. A proposal that a later leadership committed was counted by nobody, and its retry was a duplicate.

**Fix.** The node keeps the term and the index of each such append. Once its replica has applied that index, from the log or with a snapshot, it counts the append if the terms match.
The successor cannot do that instead: it does not know which of the inherited entries its predecessor has applied, and would count those twice.
The append counts in the minute in which the node learns of it, and has no latency, because the time of its commit is not known. Nothing is added to the path of other appends.

**Limit.** If the node stops or loses the replica before it has caught up, these appends stay uncounted. None is ever counted twice.

**Tests.** `TestUsageCountsAnAppendThatIsStoredAfterLeadershipLost`, `TestUnacknowledgedAppendIsCountedOnceIfItIsStored`.

**The limit was a wrong answer,** and so was the loss of a crashed node's last 12 s: the history gave a low count as if it were exact.

| Option | Assessment |
|---|---|
| Counters in the replicated log's state | Exact, but a log has only offsets and bytes. Counts by class and minute need a new part in commands, snapshots, moves and recoveries. Not built |
| Every replica counts what it applies | Work for each append on three nodes, and a query must remove duplicates. Not built |
| **Mark what can be incomplete** | A node stores its coverage together with its counts, so lost counts already leave a gap |

A row is `incomplete` if its group has a gap, or if it has an unknown outcome. A tenant can lose its whole row, so a page also lists the minutes in which any group has a gap.
Each node adds the coverage of the minute before the query, which reveals a group that the selected minutes lack entirely. A node that stops as a leader ends its coverage with its last counts.
The mark errs on one side: an outage without any lost count has it too. Nothing is added to the path of an append.

**Tests.** `TestRowIsIncompleteIfItsLeaderStopsBeforeTheCommit`, `TestCoverageEndsWithTheLastStoredCounts`, `TestMinutesWhoseCountsCanBeLostAreIncomplete`, `TestUsageIsExactUntilItsLeaderCrashes`.

**A second review** found three ways to lose a count.

| Case | Cause | Fix |
|---|---|---|
| A reported row vanished after a crash, in 3 of 6 runs of `TestUsageIsExactUntilItsLeaderCrashes`. After the fix, 0 of 17 | A query read blocks that waited up to 1.5 s for their write | A node writes its pending blocks before it responds (`TestReportedRowSurvivesACrash`). If the write fails, it still answers from memory |
| 2 of 3 appends without a mark, on processes | The new leader crashed after a transfer, and the whole sequence took 143 ms. Its predecessor's coverage lasts 600 ms, and hid the gap | At first the predecessor withdrew that coverage if it saw a second new term within that time. The terms below have replaced that (`TestUsageIsIncompleteIfALeaderCrashesJustAfterItsTransfer`) |
| From reading: a crash between the blocks of one minute | The first block has the coverage, and was written first | It is written last (`TestCoverageIsSavedAfterTheOtherBlocksOfItsMinute`). Copies on different nodes have no order |

**Gaps are measured on the nodes' clocks,** so a successor whose clock was behind covered the gap of a leader that had crashed just after the start of a period. So did a predecessor that stopped right after its transfer.
Now a leadership records its term's end with its last counts, and the term whose entries it has inherited. A replaced term without an end marks the time around its replacement, on any clocks.
That has replaced the predecessor's withdrawal. A query also reads the coverage of the minute after its last, because the two events can lie on both sides of a minute's bound.
Rejected by reading: a successor that starts its coverage at the last inherited commit time. A commit time is not a date after a correction of the clocks, and only each log has one.
Tests: `TestCrashMarksItsMinuteIfTheSuccessorsClockIsBehind`, `TestCrashMarksItsMinuteIfThePredecessorHasStopped`, `TestChangeOfLeaderAtTheBoundOfAQueryIsIncompleteOnlyAfterACrash`.

**A moved tenant's row** named only the groups of its surviving records, and so missed a gap in its other group.
Now the source's leader records the move in its coverage at the seal, and the target's at the activation. A gap in either group marks the rows that contain that time.
A leader that loses this event leaves a gap in its own group, which the surviving records name. The mark adds no unavailable time.
Rejected by reading: naming the other group in the tenant's counts. A tenant that is idle during its move has none, or an earlier leader has them, and empty counts would add a row.
Tests: `TestCrashInTheTargetGroupMarksTheRowOfAMovedTenant`, `TestGapInTheTargetGroupMarksNoRowBeforeTheMove`, `TestBothGroupsOfAMoveRecordIt`.
