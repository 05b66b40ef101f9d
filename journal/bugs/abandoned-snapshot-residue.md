# An abandoned snapshot cost a later recovery its last appends, and blocked every erasure

**Found by** a model that tested the operator's tools. A leader change interrupted a snapshot, and the follower caught up by entries.

**Cause.** Only the installation of a snapshot cleared the list of copied logs. While it is not empty, a recovery skips the unapplied entries, and a deleted log counts as present.

**Fix.** The list is cleared once the replica has caught up with a leader and passed every offered snapshot. A recovery also applies its entries despite copied data if the last one has the replica's
current term, because they are then a prefix of the log of the snapshot's sender or of a later leader. An offer from a term that the replica has not reached is ignored, so that this holds.

Entries of an earlier term are still dropped beside a partial snapshot. They can contradict its keys, of which the index keeps only the newest value. The reported offset covers them.

**Cost.** None.

**Tests.** `TestRecoveryAfterAnAbandonedSnapshotKeepsUnappliedEntries`, `TestErasureIsConfirmedAfterAnAbandonedSnapshot`.
