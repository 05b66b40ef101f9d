# The target of a move trimmed records after a hold was confirmed

**Found by** a model that reviewed the fix of holds. With slow disks, a read after the hold returned offset 24, and retention then deleted up to 34.

**Cause.** The target applied retention from its activation on. Until the move's completion, a hold waits only for the source's group,
so the target's trim could commit after it.

**Fix.** A log expires records and keys only once the metadata names it as its tenant's current one. A later hold then waits for that group.

**Cost.** Retention pauses from the seal until the completion, while the tenant is unavailable anyway.

**Test.** `TestMoveTargetAppliesRetentionOnlyAfterTheCompletion`.
