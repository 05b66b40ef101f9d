# Some tests are weaker than the guarantees (open)

**Found by** a model that read the journal and the history of the tests.

| Weakness | Record |
|---|---|
| The admission model passes at its pinned seeds, and fails 49 checks over seeds 1 to 24 and 70 over seeds 101 to 124 | [Its entry](admission-model-fails-at-other-seeds.md) |
| CI runs the simulator's scripts at one seed. Other seeds showed two bugs, which are fixed. Eight more scripts missed a precondition at some of them, and have a new setup. One still does. Four recovery scripts failed at eight seeds up to 366, each by its own setup, and now pass at seeds 1 to 400 | [replaced-tests.md](../replaced-tests.md#the-scripts-at-other-seeds) |
| CI runs 60 random seeds, and 24 and 6 of the recovery tests. Of 5,000 new random seeds, two failed, by one open bug. Seeds 2,500,001 to 2,510,000 pass at bb4d3ac; one commit earlier, at least one had that bug's symptom. Recovery seeds 0 to 3,999, and 0 to 999 with an archive, pass at 2f3cc90 | [That bug](new-group-doubted-after-two-restores.md), [simulator.md](../simulator.md) |
| Of seeds 2,585,001 to 2,595,000 at 7288cb8, two fail. 2591874 was a bug. 2592478 commits on one disk 0.4 s after a recovery, as the first refill ends. That is documented, and the model's exemption ended one entry too early. Seeds 2,610,001 to 2,620,000 pass at cc0f386 | [That bug](outgoing-voter-blocks-election.md) and [the model](sole-voter-swapped-for-one-learner.md) are fixed |
| Of script seeds 1 to 16 at 93a4a37, `TestRetentionWaitsForTheOperatorAfterAMetadataRecovery` sends its command to a stopped node at four, and `TestMoveOnEquallySlowDisksCausesOneHandoff` has three handoffs at seed 16. Of 2,000 recovery seeds, `TestRecoveryUnderLoadWithAnArchive` fails at 467, where the recovery keeps more than the model predicts | At 467 the model ignored the archive, whose ID was only in the survivor's unapplied entries. That is fixed, and the first test [names its node](../replaced-tests.md#a-command-to-a-stopped-node). The handoffs are not traced |
| Script seeds 31 to 34, and 35 to 42 with `-short`, showed [one bug](transfer-cancels-planned-transfers.md) and nine wrong setups. Four scripts still miss a precondition at some seeds: `TestErasureWaitsForAnUploaderThatRestartsOnOlderMetadata` at half of them, `TestMoveDoesNotDelayAnErasure` at 40, and the two of `trimWithinOneEntry` at 36. Not traced: `TestRestartDropsTheCopyOfAnUnfinishedReassignment` at 42, and the missed rates or latencies of `TestCatchUpUsesTheBandwidthOfLinksWithJitter` (up to 8 times its limit, at 32), `TestImportResumesAfterOneWithTheHighestWeightInAnotherShard` (31), `TestQuorumTrafficGoesFirstOnASaturatedLink` (32), `TestImportsOfAllShardsShareOneDiskBudget` and `TestImportsGiveWayToUploadsThatWaitForTheirNode` (3, 4 and 34, by up to 8%). One more read of the bucket during the setup fails that one and `TestFloodsWithinTheirSharesAreThrottledUntilTheArchiveGains` at seed 1 | [replaced-tests.md](../replaced-tests.md#the-scripts-at-seeds-31-to-34) |
| Of the random seeds 93,000,001 to 93,004,000 at 53940893, [one failed](paced-lookups-sustain-pacing.md). The next 5,000 pass at a34b0353, and the 5,000 after them at e8b0ef6f. 400 recovery seeds and 300 seeds of lost objects each showed a bug | [The recovery](recovery-adopts-contradicted-source.md) and [the restore](skip-gaps-ignores-replaced-packs.md) are fixed |
| Admission bounds were loosened after failures: a step's first second from 40 to 100 ms, goodput from 60 to 50%, and the p99 in place of the maximum in eleven tests | [replaced-tests.md](../replaced-tests.md) |
| The simulator's `memory` check has detected no break, and one regression test of a recovery depends on its seed | [mutation-checks.md](../mutation-checks.md) |
| Some tests of real processes give a command 2 s. `TestRestoreContinuesAfterADamagedObjectIsRepaired` failed once during an apparent suspension of its machine: the wall clock jumped by 70 s, and an fsync took 1.8 s | It is unchanged |
| The systemd and Kubernetes files were never run, and `fairlog check` drops no unsynced data | [Deployment files](../../deploy/README.md), [Guarantees](../../docs/guarantees.md#checking-a-cluster) |

**Fix.** In part: the admission model's seeds that showed a fixed cause always run, and CI runs the upgrade tests. Of admission's earlier bounds, only that on two leaders' imports is restored.
The latency scripts' [slow disk](slow-device-misses-latency.md), the compaction in the test of 1,000 leader changes and the key filter's smallest budget are restored.
The excused seeds and the unreviewed changes have [a verdict](../replaced-tests.md#third-review-the-changes-after-77f9a9b).

**Tests.** [The admission model's entry](admission-model-fails-at-other-seeds.md#what-remains) lists those that are expected to fail.
