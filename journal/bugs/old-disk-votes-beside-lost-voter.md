# An old disk voted beside a lost voter

**Found by** the simulator (seed 2401893 at be101bd), and left open for a second replacement. That variant was reasoned about, not run.

**Symptom.** A and B commit while C lags. A is replaced or removed, and B is restored with a reboot. C's answer alone cleared B, and the commits were lost without a report.

**Cause.** A lost voter was excused from answering, although it and the asking replica are a quorum.

**Fix.** While a lost voter of another node is in the configuration, answers neither clear a voter nor lower its floor. A learner is still cleared, because it has been in no quorum, unless a voter of the answers has been deleted, which it may have replaced.
A learner with an old disk used to wait beside a lost voter too. Once `--accept-data-loss` no longer let it start, that was a hang (seed 2450083 at f640e4a).

**Tests.** `TestVoterBesideALostDiskWaitsForTheOperator` and `TestFloorStaysWhenItsOnlyLogIsLost` replace `TestOnlyARegisteredLossExcusesAVoter` and `TestFloorFallsWhenItsOnlyLogIsLost`, which asserted the excuse.
`TestFloorFallsWhenItsOnlyLogIsTruncated` and `TestLearnerBesideALostDiskIsClearedByAnswers` cover what remains of it. `TestUnregisteredReplacementIsExcusedOnceItReportsNoNewerMetadata` now checks the stated cause of the wait,
and `TestGroupRecoversWhenTwoNodesStartOnEmptyDirectoriesByMistake` confirms the rebooted disk.

**Cost.** A reboot or power loss while a group replaces a lost disk stops that group until `confirm-disk`.
