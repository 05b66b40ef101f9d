# A group that is added just after two restores needs a recovery (open)

**Found by** the simulator, seed 2470309 at f9a71c0 with a new fault, in a run of 3,000 seeds by a model that reviewed the tests.

**Symptom.** Two nodes were restored 2 s apart, the second after the first was ready. A group was added on both as soon as the metadata group had a leader again.
Each called its replica of the new, empty group an old copy, so the group never started. The status named the command that recovers it. Nothing was lost.

**Cause.** A restored node trusts the replicas that are allocated after its first metadata sync. A refutation from a witness that answers late ends that trust until the next sync.

Seed 2480006 at 2f3cc90 had the same result without a late witness: the addition was still uncommitted when both nodes were restored, so neither could know that its lost state lacked the replica.

**Not fixed.** Keeping the trust was rejected on paper: the late witness can describe a copy of the disk that ran during this boot, and that copy can have had the new replica.
The refutation does not say when its boot ended.

**Expected to fail.** `TestLateRefutationOfAnEarlierBootDoubtsNoNewReplica`.
