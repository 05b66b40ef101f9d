# The recovery of a move's source group deleted the only copy of the log

**Found by** a model that tested recoveries after a move.

**Symptom.** Both groups lost two disks, and both survivors had missed the move. With the source group recovered first, 0 of 100 records were kept. The other order kept all.

**Cause.** The source was still in the survivor's group state. The recovery freed it, because its tenant was in another group, and hid it from other nodes until then.

**Fix.** The recovery first retains such a log, like one whose drop it has applied. It then skips the log's unapplied commands, because the target's recovery takes all of a source as committed.

**Cost.** As with any source on a replica without a leader, appends that the survivor did not know to be committed were lost, and reported. [They are now kept](recovery-drops-survivors-appends-after-move.md).

**Test.** `TestRecoveryOfASourceGroupKeepsTheMovedLog`.
