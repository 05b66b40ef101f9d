# A recovery waited for the copy of an unwritten tenant that had moved

**Found by** a model that reran the checks of changes of `--archive-url` on real processes.

**Symptom.** An unwritten tenant moved during a change. After the verification, the recovery of its group still waited for the operator, in 2 of 6 runs. The status names the object that ends such a wait.

**Cause.** Each leader [listed its unwritten tenants](recovery-ignores-complete-copy.md) once. A tenant that moved after its target's list and before its source's was in neither.

**Fix.** In each round, a leader adds a list of the unwritten tenants that its group's lists lack. A wrong entry would let a recovery lose records, so it omits a sealed log and the unfinished target of a move,
and lists nothing while its metadata is older than its group requires. The lag is above 0 until the list is stored.

**Cost.** After a change, one object for each round in which such tenants arrive. A new leader with unwritten tenants reads its group's lists.

**Test.** `TestRecoveryDoesNotWaitForAnUnwrittenTenantThatMovedDuringAChangeOfTheURL`.
