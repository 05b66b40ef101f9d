# A failed fsync of a data file did not stop the node

**Found by** a model that tested storage.

**Symptom.** With `EIO` from each fsync of a data file, the node logged a warning, retried forever and reported no problem.

**Cause.** `reportTaskError` retried after any error but corruption.

**Fix.** Every write and fsync of the offset index (sorts, compactions, merges, ingestions, patches, erasures, the directory) marks its error as
`errWriteFailed`. Unless it is `ENOSPC`, the node exits.

**Tests.** `TestFailedWriteOrFsyncOfASortIsFatal`.

**Cost.** A node with such a disk now exits instead of retrying.
