# One tenant evicted the others' cached stream versions

**Found by** a model that tested neighbors.

**Symptom.** After a neighbor had checked millions of names, a quarter of another tenant's appends were refused. Once [unused names were no longer cached](version-checks-saturate-event-loop.md), writing those streams did the same.

**Cause.** The cache replaced the oldest entry of a bucket, whoever owned it.

**Fix.** Each entry has its owner's class, one of 4,096, and the cache counts the entries of each. An owner with over a quarter of the cache replaces no entry of a live one with under a quarter of its own count.
Equal parts would give the logs that a node follows as much as those that it leads. Without the first condition, many idle small tenants would keep a new large one out.

**Cost.** A bucket has 7 entries instead of 8. A tenant still replaces the oldest entries of anyone until it has a quarter of the cache, and beside many small tenants, even idle ones, it gets only that quarter.

**Test.** `TestLargeOwnerLeavesTheCachedVersionsOfASmallOne`.
