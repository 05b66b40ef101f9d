# A recovery waited for the copy of a tenant that was newer than the bucket

**Found by** a model that tested changes of `--archive-url` on real processes. [An earlier fix](recovery-accepts-copied-location.md) caused it. It was not released.

**Symptom.** After two finished changes with no ID allocated between them, a tenant was created and left unwritten. The recovery of its group waited for a copy from buckets that had rightly been deleted.

**Cause.** The second location's `next_id` was raised above the ID counter, so the next tenant counted as older than the location.

**Fix.** The creation of a tenant first raises the counter to the location's `next_id`. Only format version 3 has locations.

**Failed attempt.** The finder's patch raised the counter with each change. An empty cluster whose nodes have three URLs of one bucket then used up an ID, and a restored tenant that had this ID did not keep it.

**Cost.** At most one unused ID for each change.

**Tests.** `TestNewTenantDoesNotPrecedeTheArchiveLocation`, and for the failed attempt `TestRestoreKeepsTheTenantIDAfterChangesOfTheTargetsArchiveLocation`.
