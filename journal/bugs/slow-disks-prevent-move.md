# A move on slow disks waited without a report

**Found by** a model that tested the operator's tools.

**Symptom.** With fsyncs of 700 ms on every node, the move of a small, active tenant was unfinished after 150 s, and no problem named it. The tenant was served.

**Cause.** A move seals its source only after a round of under 2 s, and `move_stalled` covers only the last round.

**Fix.** The target's leader reports `move_slow` from the eighth round on. The move still waits, because a seal would stop the tenant for as long as a round takes.

**Test.** `TestMoveSealsItsSourceOnlyAfterShortRounds`.
