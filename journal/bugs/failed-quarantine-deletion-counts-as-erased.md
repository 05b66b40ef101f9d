# A failed deletion of quarantined content counted as done

**Found by** a model that tested storage with a file system that injects errors.

**Symptom.** After 100 ms of EIO or ENOSPC, `quarantined/` stayed until a restart, and a deleted tenant got `erase_time` while its records were in it.

**Cause.** The store forgot the directory before it removed it, only logged the error, and did not sync the removal.

**Fix.** It remembers the directory until the removal is durable. The node repeats the deletion each second.

**Test.** `TestFailedDeletionOfQuarantinedContentIsRepeated`.
