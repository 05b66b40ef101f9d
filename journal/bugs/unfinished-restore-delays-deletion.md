# The deletion of an unfinished restore waited 30 s

**Found by** a model that tested the archive.

**Symptom.** `tenant delete` waited for its timeout, and then reported that no leader could be reached.

**Cause.** The command counts the records first, and the tenant answers no read until its restore has finished.

**Fix.** It asks for a confirmation without the count.

**Tests.** `TestUnfinishedRestoreIsDeletedWithoutACount`.

**Cost.** None.
