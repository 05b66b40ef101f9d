# A recovery evicted the only intact copy of a damaged segment

**Found by** a model that tested recovery on real processes.

**Symptom.** The survivor had the records of a damaged segment, within `--archive-local-age`. After its recovery they were unreadable.

**Cause.** Adopting a chain evicted all of its appends, also if the survivor had missed only a trim.

**Fix.** Such a log [keeps its own chain](bug-recovery-skips-archived-fence.md). A log that adopts a chain which ends within its stored appends evicts nothing.

**Test.** `TestRecoveryEvictsNothingOfALogThatReachesTheEndOfItsChain`.

**Not done.** A chain that is longer than the stored log still replaces it, because a stored log has no gaps. The ordinary eviction does not read a segment again either: the upload has read it back.
