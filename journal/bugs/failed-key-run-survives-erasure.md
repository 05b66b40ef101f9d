# The files of failed writes survived an erasure

**Found by** a model that tested storage with a file system that injects errors.

**Symptom.** ENOSPC failed the fsync of a key run and then its removal. The file stayed until a restart, with the key hashes of a tenant that had `erase_time`. By reading, so did the temporary file of a repair, with a whole append.

**Cause.** Both removals were left to the next start, and the erasure did not know the files.

**Fix.** A failed run is removed like a replaced one, which is retried and delays the erasure. The temporary file is removed with its patch.

**Test.** `TestFailedRunIsRemovedAfterAFailedRemoval` and `TestDropRemovesTheTemporaryFileOfAFailedPatch`.
