# Some tests are weaker than the guarantees (open)

**Found by** a model that read the journal and the history of the tests.

| Weakness | Record |
|---|---|
| The admission model passes at its pinned seeds, and fails 53 checks over seeds 1 to 24 | [Its entry](bug-admission-model-fails-at-other-seeds.md) |
| The simulator's scripts run at one seed. Four failed at seeds 1 to 8, and `TestImportsThatSaturateALinkCauseNoElection` was not traced | [history-checks.md](history-checks.md) |
| CI runs 60 random seeds, and 24 and 6 of the recovery tests. About one new seed in 20,000 has found a defect, and about one recovery seed in 2,000 fails, in the model where that was traced | [simulator.md](simulator.md), [a recovery seed](bug-recovery-discards-move-target.md) |
| Admission bounds were loosened after failures: a step's first second from 40 to 100 ms, goodput from 60 to 50%, and the p99 in place of the maximum in eleven tests | [replaced-tests.md](replaced-tests.md) |
| `TestThousandLeaderChangesLeaveNoCreditAndFullCapacity` was changed twice after it failed | [simulator.md](simulator.md) |
| The latency scripts moved from disks of 30 MB/s, where they gave 27 to 39 ms, to 100 MB/s. No mutation was tried against the `memory` check | [history-checks.md](history-checks.md), [mutation-checks.md](mutation-checks.md) |
| The simulator avoids or excuses the schedules of four seeds that failed | [rollback-limits.md](rollback-limits.md), [rollback-review.md](rollback-review.md) |
| The last test changes before release 77f9a9b had no second reader | [replaced-tests.md](replaced-tests.md) |
| The systemd and Kubernetes files were never run, and `fairlog check` drops no unsynced data | [Deployment files](../deploy/README.md), [Guarantees](../docs/guarantees.md#checking-a-cluster) |

**Fix.** In part: the admission model's seeds that showed a fixed cause always run, and CI runs the upgrade tests. No earlier bound was restored.

**Tests.** `TestFloodsGiveWayOnADiskThatStallsUnderLoad` has one failing seed, which is expected to fail.
