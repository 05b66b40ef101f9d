# `fairlog tail --limit N` exited with 0 after a signal

Found by a model that tested the clients.

**Cause.** A signal counted as the command's normal end even before the limit.

**Fix.** With `--limit`, it exits with 130.

**Test.** `TestTailOfNewRecordsReadsNoOldRecord`.

**Cost.** None.
