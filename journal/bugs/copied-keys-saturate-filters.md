# After a move or a refill, the key filters matched every key

**Found by** a model that tested limits.

**Symptom.** Each append with a random key read the disk three times, with a p99 of 30 s.

**Cause.** A copy arrives in hash order, so each flush holds a narrow range of a log's hashes. A run spread a section's slots evenly over all hashes, so the
filter of that range was overloaded.

**Fix.** A skewed section maps hashes to slots piecewise (`keyindex/spans.go`). A flush measures the distribution, and a merge adds those of its inputs.
Rejected: one hash range for each section, which fails as soon as copied and new keys share a section; and merging after the copy, which cannot exceed 2^30
keys. Runs that 77f9a9b has written stay saturated until a merge has all of the log's copied keys, or the tenant is moved again.

**Tests.** `TestFiltersOfCopiedKeysRejectNewKeys`: 9,999 of 10,000 new keys matched before.

**Cost.** Runs with spans have format version 3.
