# Two members that a recovery gave up keep serving (no fix)

**Found by** a model that reviewed the [restart rule](../rollback-limits.md).

**Symptom.** A and B are cut off together and still run when `node recover` rebuilds their groups on C. Both sides acknowledge appends.

**Proof.** A and B have the same state and messages as when C's zone is merely down, and must serve then. A lease would have to come from outside the pair, which can be the metadata group's quorum too; needing it would stop the cluster whenever that third zone fails.

**What limits it.** The command refuses while any node hears a lost one. Its help and its dry run say to power the nodes off, and so do the help of `confirm-disk` and the status that names it. After a power cycle the pair waits for C, and learns of the recovery.

**Expected to fail.** `TestMembersThatARecoveryGaveUpAcknowledgeNoAppend`.
