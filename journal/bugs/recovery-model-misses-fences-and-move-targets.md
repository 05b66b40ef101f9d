# The simulator's model of a recovery was inexact

**Found by** seed 367 of `TestRecoveryUnderLoadWithAnArchive`, and by a model whose tests on real processes found bugs that the simulator had missed.

**Move targets.** The recovery kept 80 of 83 committed records, and the model expected 77. The system was right: the survivor's unapplied entries added three records to the target of a move, and the source's recovery copied them.
The model counted such records only if the target was adopted. It now requires the source to have them. `TestRecoveryCopiesTheUnappliedAppendsOfAMoveTarget` runs that seed.

**Move sources.** At seed 377 the recovery kept all 88 records, and the model expected 87. It counted a source only once its node had retained it, and now also while it is in a replica.

**Fences.** The model forgot every fence at a recovery. It now keeps those that the archive has, unless the survivor has later appends that may be uncommitted.
The workload also stored nearly every fenced key at once, and lost a quorum only once. `TestRepeatedRecoveriesWithArchivedFences` recovers a mostly idle tenant three times, and retries every key.

| Code | Failing seeds of 0 to 99 |
|---|---|
| Unchanged | None |
| With [the skipped fences](recovery-skips-archived-fence.md) | 15, first 13 |
| With [the imported lost fence](second-recovery-imports-lost-fence.md) | 7 and 12 |
