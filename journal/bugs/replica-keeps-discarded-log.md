# A replica served discarded records instead of acknowledged ones

**Found by** a model that reviewed fixes of recoveries.

**Symptom.** A replica was down during a move that a recovery of the metadata then lost. The tenant began again at offset 0. The replica caught up, and as the leader served its old records at the new offsets, with no problem in the status.

**Cause.** The verification continued a dropped log under its old ID, so a snapshot's receiver took the records that it had under that ID for the new log's beginning.

**Fix.** From format version 3, a dropped log gets a new ID, as the finder proposed. So does the target of its move, or of a sealed log's, which lost metadata can have dropped too. That case was found by reading, and has no test.

**Cost.** Such a move of a sealed log copies it again, while its tenant is down.

**Test.** `TestReplicaThatMissedADropServesNoDiscardedRecords`.
