# A crash during a recovery emptied a moving tenant's log

**Found by** a model that checked client histories, once, on af3f8a3 with [an unmerged change](restarted-recovery-discards-archived-positions.md) that was not the cause.

**Symptom.** On three nodes with an archive, the survivor was cut off about 0.1 s after a move began, and killed 0.4 s into its recovery. Its next boot rebuilt only the target group again.
The tenant was listed from offset 0, and 209 acknowledged records, up to 70 s old, were gone.

**Cause.** The node's log does not show these steps. A simulation of them has the same symptom, 0.37 s into its recovery.

1. The survivor had led the source group, and had an uncommitted append. The salvage emptied that log, to replace it by the archive's.
2. Meanwhile the target group compared the logs, found its unfinished copy longer, and proposed `AdoptLogs`. The command waited for the metadata group's election.
3. The source's salvage ended, and a checkpoint saved it. The command was committed, and the node crashed.
4. The next boot had not applied the command. The source was now the longer log, so the target's salvage gave up its copy.
5. After the election, the command made that copy the tenant's log, and the source was dropped.

**Fix.** No adoption is proposed while the current log is in a salvage, and a group with a log that seems better waits for its end. The checkpoint records the step, so this holds across a restart.
A restarted recovery also commits an empty metadata command first, and so knows every command of the earlier boot.

**Failed attempts.** 15 recoveries with forced crashes did not repeat it, nor did 4,500 simulated schedules with an idle tenant: step 1 needs an uncommitted append.

**Cost.** After a restart, a recovery continues only once the metadata group has a leader. A group can wait for the salvage of another, and thus for the bucket.

**Tests.** `TestCrashDuringARecoveryKeepsAMovingLog`. `TestCrashesDoNotChangeTheResultOfARecovery` runs each seed with and without up to eight crashes, and compares what the recoveries keep and report.
`TestRestartedRecoverySalvagesOnlyAfterAMetadataCommit` fails without the empty command, and with `SyncMetadata` instead of it.
The first test fails only without both parts of the fix, so none of these isolates the guard of adoptions.

Of its first 2,500 seeds, two differed only in a key horizon that follows the time of the salvage, which it now allows.
Seed 692 failed without a crash, through [an error of the model](../replaced-tests.md#crashes-during-a-recovery).
On real processes, the finder's load passed 6 recoveries with 193 kills.

A crash before any checkpoint has the recovery's command was [another bug](unsaved-snapshot-hides-loss.md).
