# A restore forgot that a name had been reused

**Found by** a model that tested the archive.

**Symptom.** An offset of a deleted tenant was accepted in its successor's restored log.

**Cause.** `StartRestore` dropped `ambiguous_end_offset`, and the catalog had no deleted names.

**Fix.** It keeps the field. The catalog has the deleted names, and the command sends them in `RestoreClusterState` before any tenant.

**Tests.** `TestRestoreKeepsRevocationsAndDeletedNames`, `TestRestoreKeepsRevocationsAndTheOffsetsOfDeletedTenants`.

**Cost.** A new metadata command of format version 3.
