# An import that had been idle failed after an outage of 30 s

Found by a model that reviewed the clients' fixes. A pipe delivered a 200 KB line after a pause, while its group had no quorum for 36 s. The previous release waited, because a bulk append has 10 minutes.

**Cause.** The [ownership check](idle-import-outlives-its-fence.md) before that append is a key lookup, which has 30 s.

**Fix.** Before a bulk append, the lookup has that append's total timeout.

**Test.** `TestOwnershipCheckBeforeABulkAppendUsesTheBulkPolicy`.

**Cost.** None.
