# One damaged pack stopped every erasure and restore

**Found by** a model that tested the archive.

**Symptom.** Segments of another group's deleted tenant stayed, and no tenant could be restored.

**Cause.** Each pass ended at the first error, and nothing deleted the pack.

**Fix.** Segments are erased without waiting for the packs. The group writes a segment for each log, and then deletes the damaged pack; if any tenant may have moved away, only after two more hours. A restore fails only for the tenants that the pack can have.

**Tests.** `TestDamagedPackIsReplacedBySegments`, `TestDamagedPackStopsOnlyTheRestoresThatMayNeedIt`.

**Cost.** Later erasures are confirmed only once the pack is gone.
