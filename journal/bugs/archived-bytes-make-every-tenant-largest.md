# Archived bytes made a small tenant one of the largest

**Found by** a model that tested limits.

**Symptom.** At the low space level, a tenant with 1 KB on disk and 6 MB in the archive got `DISK_FULL`.

**Cause.** The threshold came from the local bytes, and was compared with the local and archived ones.

**Fix.** Both use `GetLocalBytes`.

**Tests.** `TestLowSpaceDoesNotCountArchivedBytes`.

**Cost.** None.
