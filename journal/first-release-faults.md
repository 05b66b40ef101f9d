# Do the regression tests detect the first release's faults?

An independent check reproduced seven kinds of fault on cd4b575. Each fix came with a test, but few of those had been run on cd4b575, so a test could have passed for another reason.
All of the tests below have now been run on both versions. They pass on the current one.

- *Binary*: the current test starts the released binary, without the steps that use `--yes`, `--force` or `--log-epoch`.
- *Port*: the test is copied into the released source. Only test code was changed there: the simulator's monotonic clock and true ages, and the memory filesystem's copy-on-write mode.

| Fault | Test | Method | Failure on cd4b575 |
|---|---|---|---|
| Restored snapshot | `TestRestoredSnapshotLosesNothingAcknowledged` | Binary | A read returns 3 of 103 acknowledged records, with and without a reboot |
| Directory of an earlier cluster | `TestDirectoryOfEarlierClusterIsRefusedByName` | Binary | Node 3 is not refused. Nodes 1 and 2 quarantine their directories |
| Leader 48 h behind | `TestKeyOfATrimmedAppendOutlivesWrongClocks` | Port | The key is stored at offsets 0 and 1, in all 8 cases with a clock behind |
| Two nodes 48 h ahead | `TestWrongClocksExpireNoEarlierRecordAndReviveNoKey` | Port | A retained record is deleted, in 6 of 16 cases |
| An append from years ahead | `TestWrongClocksNeitherHastenNorDelayExpiry` | Port | Retention stops in the 8 cases ahead, and deletes early in the 8 behind |
| That time spreads, with a move | `TestWrongCommitTimesDoNotSpreadToOtherLogs` | Port | A tenant of the target group gets commit times 10 years ahead. 14 of 16 cases fail |
| Recreated tenant, position | `TestProjectorDoesNotResumeInARecreatedTenant` | Port | The projector adds 2 of the new log's 5 transfers to the old log's 3 |
| Recreated tenant, bare offset | `TestBareOffsetDoesNotFollowARecreatedTenant` | Binary | `read` and `tail` skip records of the new log, and `trim` deletes two |
| gzip input | `TestAppendRefusesInputThatIsNotLinesOfText` | Binary | 2,000 lines become 2 records, with exit code 0 |
| CR-separated input | The same | Binary | 2,000 lines become 1 record, with exit code 0 |
| Mistyped token ID | `TestRevokeRefusesAnIDThatTheClusterDidNotIssue` | Binary | It prints `revoked token` |
| A proxy stops forwarding | `TestSilentConnectionIsReplaced` | Port | No frame arrives in 20 s |
| Slow DNS | `TestSlowNameLookupIsNeededOnce` | Port, with a mock resolver in place of `lookupHost` | No connection in 20 s at 1.2 s per answer. Without the delay it connects |
| Drain with 25 ms fsyncs | `TestRequiredTransfersEndOnUniformlySlowDisks` | Port | No drain, transfer or shutdown handoff ends, in 9 of 9 cases |
| Full disk at other seeds | `TestFullDiskAllowsReadsRestartAndTrim` | Port | 18 of 20 seeds fail, and 20 with copy-on-write: a write after a restart is never synced, or a trim frees nothing |
| Full btrfs | `TestWritesOutlastAFullDiskAndAreDurableAfterIt` | Port | A WAL write's `ENOSPC` is fatal, at 20 of 20 seeds with copy-on-write and none without |
| Two lost disks of six | `TestRecoverRebuildsGroupsAfterTwoLostDisks` | Binary | Groups 0 and 1 have no leader after 60 s, the status says `catching_up`, and `node recover` does not exist |

One test was missing. The clock tests failed on cd4b575 at an early deletion, before they reached the duplicated key, so that fault now has its own.

## On real processes

| Run | Result |
|---|---|
| `fairlog check --duration 4m --think-time 5ms --faults clock-skew,clock-skew-all,kill,kill-all,move-tenant,transfer-leader,recreate-tenant` | Passed, with 315,946 stored appends and 87 wrong clock settings |
| 16 writers. All nodes restart 48 h ahead, and are corrected 8 s later | Commit times are 48 h ahead 600 s after the correction, and right at 630 s. Nothing is lost, and one tenant's 382,853 dates ascend |
| One node on a btrfs of 2 GiB, which another program keeps full for 40 s | cd4b575 exits in both runs. The current node refuses with `DISK_FULL`, and then resumes |

My first three btrfs runs passed on cd4b575 too. The exit appeared only after I added 25 s of trimmed writes before the fault, probably because
btrfs writes a preallocated extent in place the first time, and copies only in a reused WAL segment.
