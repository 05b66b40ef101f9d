# A recovery evicted the only intact copy of a damaged segment

**Found by** a model that tested recovery on real processes.

**Symptom.** The survivor had the records of a damaged segment, within `--archive-local-age`. After its recovery they were unreadable.

**Cause.** Adopting a chain evicted all of its appends, also if the survivor had missed only a trim.

**Fix.** Such a log [keeps its own chain](recovery-skips-archived-fence.md). A log that adopts a chain which ends within its stored appends evicts nothing.

**Test.** `TestRecoveryEvictsNothingOfALogThatReachesTheEndOfItsChain`.

A missing segment and a longer chain needed [another fix](recovery-evicts-copy-of-missing-segment.md).
