# A refill of 16 MiB appends exceeded the memory limit

**Found by** a model that tested storage.

**Symptom.** A refilling node reached 305 MiB at a limit of 256 MiB.

**Cause.** Eight copies ran whatever the limit, each with two pages of a whole append.

**Fix.** A copy counts as two of the largest appends, or as the bytes that it lacks, and the running ones share twice the size of the caches. The size of a page
is unknown before it arrives, so an exact charge would need a protocol change. Moves, and the source's queue of pages, are not charged.

**Tests.** `TestCopiesThatCanHaveLargePagesShareAMemoryBudget`.

**Cost.** Below a limit of 1 GiB, fewer groups refill at a time: two at 256 MiB.
