# A recovery during a refill made a tenant unrestorable

**Found by** a model that tested the archive.

**Symptom.** Each restore failed with `the request does not match`.

**Cause.** A copy that skipped trimmed appends recorded their end offset without its byte position. The recovered log continued at byte 0.

**Fix.** `logstore.Store.SkipTo` records the whole boundary.

**Tests.** `TestSkipKeepsItsBoundaryAcrossARestart`.

**Cost.** None. An archive that already has such a log is not repaired, and no repair was tried: the wrong byte positions are in the stored appends. Its restore fails with an error.
