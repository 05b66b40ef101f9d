# A recovery that had timed out gave up nodes that had returned

**Found by** a model that reviewed [the checkpoint before a recovery's command](unsaved-snapshot-hides-loss.md), on real processes.

**Symptom.** `node recover` timed out on a stalled or full disk. The two lost nodes returned and served, and a preview listed no group to recover.
The disk was repaired while its node was partitioned. The recovery then ran, both nodes quarantined their directories, and 20 of 50 acknowledged records were lost.

**Cause.** The command waited for the checkpoint without a bound, and then required only one second of silence from the lost nodes.

**Fix.** It is refused if the survivor has heard a lost node on its disk at any time since the request, or if the checkpoint took over 30 s.

**Cost.** The operator repeats the command if such a node is lost again.

**Test.** `TestDelayedRecoveryIsRefusedAfterALostNodeHasReturned`, `TestDelayedRecoveryExpiresAtAnIsolatedSurvivor`.

**Second fix.** Nodes could still return within those 30 s without the survivor hearing them. The command is now dropped once its call has ended. Test: `TestDelayedRecoveryEndsWithItsCall`.
Nodes that run during the call, unheard by any other, are [given up while they run](recovered-members-keep-serving.md).
