# A restore applied a trim that a recovery had undone

**Found by** a model that tested the archive.

**Symptom.** The source retained offset 0, and the restored log started at 5.

**Cause.** The history took the highest start of all parts, and packs from before a recovery stay.

**Fix.** A pack's trim and key horizon count only if no part has a later epoch, or if the part skips appends. Each chain gets a segment right after a new epoch, so an idle log has such a part too.

**Tests.** `TestRestoreOmitsATrimThatARecoveryHasUndone`.

**Cost.** One segment for each tenant after a recovery.
