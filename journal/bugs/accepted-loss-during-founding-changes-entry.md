# An accepted loss founded a group again, without a report

**Found by** the simulator, at seed 2539694.

**Symptom.** Replicas applied different entries at index 2. On six real processes, two nodes founded a group and acknowledged appends while its third was off. One of the two stopped, and the other was restored to its initialized directory.
After `confirm-disk --accept-data-loss` for that one and a true `confirm-disk` for the third, both printed only "confirmed", and two tenants got offset 0 again.

**Cause.** For a replica that knew of no election, `--accept-data-loss` was a permission to vote, so that a new cluster could start without a destroyed founder. An old copy knows of no election either.
The group forked outside a recovery: with the same log epochs, no report, and without giving up the absent disk.

**Fix.** That exception is gone. Such a replica counts as rolled back, like any other, and the command recovers its group. The same run now reports both tenants as lost from offset 0.

**Wrong guesses.** That the simulator's model lacked a discard, and that only a cluster's first second is affected. A first test accepted the loss on both nodes and passed without the fix: the second node saw the first one's skipped terms, and asked for a recovery.

**Cost.** A new cluster without a founder always starts through a recovery, which suspends the tokens that were created before it.

**Test.** `TestAcceptedDataLossFoundsNoSecondHistory` and `TestClusterWithADestroyedFounderStartsThroughARecovery`. The simulated operator now runs that recovery, and its model allows no loss in it.
A reviewer found that its first version disabled two checks for the rest of the run, and restored them. Seed 2542907 then showed that it did not ask a replaced machine that still ran, as the real command does.
