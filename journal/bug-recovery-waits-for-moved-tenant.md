# A recovery waits for the copy of an unwritten tenant that has moved

**Found by** a model that reran the checks of changes of `--archive-url` on real processes. It is open.

**Symptom.** An unwritten tenant moved during a change. After the verification, the recovery of its group still waited for the operator, in 2 of 6 runs. The status names the object that ends such a wait.

**Cause.** Each leader [lists its unwritten tenants](bug-recovery-ignores-complete-copy.md) once. A tenant that moves after its target's list and before its source's is in neither.

**Not attempted.** A fix must extend a group's list after each such move. A wrong entry would let a recovery lose records, and no time remained to test that.

**Test.** `TestRecoveryDoesNotWaitForAnUnwrittenTenantThatMovedDuringAChangeOfTheURL` is expected to fail. With the move before the change, the recovery does not wait.
