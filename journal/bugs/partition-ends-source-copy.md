# A partition ended a recovery's copy of a move's source

**Found by** a model that tested recoveries after a move.

**Symptom.** The recovering node was cut off for 5 s, or the source's nodes were paused. The recovery ended with 24 to 44 of 100 records, and its epoch made three nodes free their complete copies.

**Cause.** Each attempt listed the sources again, and ignored a node that had been silent for 3 s.

**Fix.** While a moved tenant's log is missing or unfinished and its best source is not sealed, the recovery waits for every registered node. `recovery_waiting` names them.
The wait ends once each answers, also from an empty directory, is removed, or is given up by another recovery.

| Rejected on paper | Why |
|---|---|
| Remembering the longest listed source | A restart forgets it, and a pause before the first list has the same effect |
| Requiring contact with the metadata leader | It does not cover paused sources |

**Cost.** The metadata does not name the source group, so such a recovery also waits for an unrelated node that is down.
If both groups of a move are lost, the target's recovery can wait until the source's has begun.

**Tests.** `TestRecoveryCopiesARemoteSourceDespiteFaults`, `TestRecoveryWaitsForTheLastNodeWithASource`.

## The source of an earlier move

A sealed one passed for that of the last move, so the recovery did not wait.

**Fix.** From format version 3, the end of a move records its source in `source_log_id`, and only that log ends the wait. After a move in an earlier version, the recovery waits for every node.

**Test.** `TestRecoveryWaitsForTheSourceOfTheLastMove`.
