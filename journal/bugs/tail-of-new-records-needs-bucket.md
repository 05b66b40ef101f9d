# `fairlog tail` failed while the bucket was unavailable

Found by a model that tested the archive. A tail of new records printed nothing and failed after 29 s.

**Cause.** It found the end offset by reading the log's first append, which was only in the archive, and could be 16 MiB.

**Fix.** It reads above every offset, takes the epoch and the end offset from the refusals, and reads there for the tenant's ID.

**Test.** `TestTailOfNewRecordsReadsNoOldRecord`.

**Cost.** One or two more round trips at the start.
