# Can the checks fail?

A checker that never fails proves nothing. So the engine was broken on purpose in a scratch copy of commit `40c0f93`, one way at a
time. Each broken copy ran seeds 1 to 300 (`go run ./internal/sim/simulate -seed-count 300`) and the scripts
(`go test -short ./internal/sim -skip Seed`). A run stops at its first violation, so each seed counts for one check. None of the
changes is in the product.

| Break | Change | Failing seeds of 300, by check | First seed | Scripts that failed |
|---|---|---|---|---|
| Acknowledge before fsync | `holdMessage` releases `MsgAppResp` at position 0 | 261 `durability`, 6 `recovery` | 1 | 17, by `durability` |
| Skip the key check after failover | `handleKeyState` ignores keys committed before the leadership began | 247 `idempotency`, 15 `total-order`, 4 `resolution` | 1 | 3, with `TestRetryOfADiscardedWriteAtTheSameLeaderIsStoredOnce` |
| Send `MsgVote` early | `routeMessage` does not hold it | 22 `raft` | 3 | `TestCandidateWithAStalledDiskCannotWinATermTwice` |
| Let a wiped node vote | An empty disk takes its old replica IDs, and the heartbeat's check of the log end is off | 12 `total-order`, 6 `raft`, 26 `progress` | 19 | `TestDiskThatLostCommitsDoesNotHelpAStaleReplicaWin` |
| Read without the barrier | `Read` always answers from the applied state | 18 `read` | 11 | 2, with `TestReplacedLeaderGivesNoStaleAnswer` |
| Keep a credit after losing leadership | `end` leaves a group with proposals in the scheduler | 150 `credit` | 2 | 5, by `credit` |
| Refuse after `Propose` | `end` answers proposals with `NOT_LEADER` instead of `UNKNOWN` | 111 `refusal` | 2 | 4, by `refusal` or their own assertion |

Four more breaks, for the checks that those seven leave out:

| Break | Failing seeds of 300, by check | Scripts that failed |
|---|---|---|
| Accept every witnessed mark, with the heartbeat's check off | 10 `progress` | `TestDiskThatLostCommitsDoesNotHelpAStaleReplicaWin` |
| Store an append whose `after_key` is missing | 235 `issue-order` | 2, with `TestPipelineStopsAtARefusedOrLostWrite` |
| Accept any nonzero fence token | 22 `resolution` | 1 |
| Copy a snapshot without its keys | 179 `equal-replicas`, and 59 in five other checks | None |

Two more ran later, on seeds 1 to 40. A trim that goes 3 offsets too far failed 27 by `retention`. Not notifying watchers of an
append failed 14 by `callback`.

## What made the rare ones detectable

- **The early vote is caught by its cause.** Two entries at one index and term need a candidate to win, write, crash and win the
  same term again. The `raft` check already fails when two boots of a replica request votes for one term, and a fault can be armed to
  fire right after a `MsgVote`. All 22 failures were of that kind. The armed faults were added before this experiment, so their own
  gain was not measured.
- **The early acknowledgment needs no crash.** The simulated disk searches each WAL write for the attempts' IDs and notes which were
  synced. Seed 1 fails on its first key.
- **The stale read needs a client that reaches a replaced leader.** Clients ignore partitions, and a pause stops the leader's timers.
  It is still among the rarest, at 6% of the seeds.

## Weak spots

- Without the witnesses, the seeds showed only a replica that never caught up, and no lost write. The loss needs the script.
- `memory` has detected no break. Without the send window, a stalled follower held 151 MB unsynced, below its bound of 168 MB.
  The 50 MiB bound of `TestFollowerThatNeverAdvancesCostsNoRateLatencyOrMemory` detects that.

## Fixes whose tests had not been seen to fail

A model that had not written these fixes reverted each one by a build overlay.

| Reverted | Detected by |
|---|---|
| An old disk votes after `--accept-data-loss`; a recovery skips no IDs | `TestAcceptedDataLossStartsNewEpochsAndTenantIDs`, by the position and by the ID. The first also by three tests of `clearance` |
| The suspension of tokens; its check of releases | `TestRecoverRevivesNoTokenWhoseRevocationItLoses`; `TestMetadataRecoveryRefusesAReleaseWithoutTokenSuspension` |
| The repeated report of a recovery; the failure of an unfinished one | `TestRecoverRebuildsGroupsAfterTwoLostDisks`; `TestRecoverFailsUnlessItsReportIsComplete` |
| The server's wait for that report | Nothing. Now `TestReportOfASlowRecoveryWaitsAlmostUntilTheCallersDeadline` |
| The shutdown's shared deadline | It had no test. Now `TestShutdownEndsWithinItsTimeoutIfEveryStepStalls` |
| The exit codes of an interrupted `tail` and of a shorter input | `TestTailOfNewRecordsReadsNoOldRecord`; `TestInputThatEndsAtARunBoundaryDiffersFromALongerImport` |
| The exit code of a read that times out | It had no test. Now `TestReadThatTimesOutIsAPlainFailure` |
| `f_frsize` | It had no test. Now `TestSpaceIsCountedInFragments` |
| The shared scan for large logs | `TestLedGroupsShareOneScanOfTheLogsInEachSecond`. It does not cover the caller |
| The metadata checksum's content and comparison | `TestStatusNamesNodesWithDifferentMetadataAtOneVersion` |
| Its place in the status | Nothing. Now `TestGetStatusReportsDivergedMetadata` |
| Tenant IDs from other nodes' logs, and from unapplied entries | `TestRecoveryKeepsTheIDOfATenantThatHasALog`, one case each |
| Keys of earlier segments; a damaged segment that the survivor knows | `TestRecoveryImportsTheKeysOfATrimThatSpansSegments`, which depends on one seed; `TestRecoveryWaitsForADamagedSegmentOnlyIfTheSurvivorHasMissedIt` |

Earlier survivors were tried again.

| Break | Detected by |
|---|---|
| The pacer sets no earlier timer; a learned limit has no floor | Nothing. Now `TestJobDoesNotWaitForTheLaterTimerOfAnotherPriority`; `TestLearnedLimitThatTheWALUsesUpStopsNoWork` |
| Its three other floors, and its window for reads | Existing tests of `pacer` |
| `NeedsCatchUpForQuorum` is false | `TestFollowerCatchesUpAtOnceIfCommitsWaitForASlowDisk` |
| `learnCommitFromCandidate` acts beside a leader | Nothing. Now `TestLearnerAppliesItsPromotionOnlyFromACandidateWithTheSameEntry` |
| It acts on a voter | Nothing. By reasoning, a voter without a leader then only applies a committed entry earlier |
