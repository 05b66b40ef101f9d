# A refill of 16 MiB appends exceeded the memory limit

**Found by** a model that tested storage.

**Symptom.** A refilling node reached 305 MiB at a limit of 256 MiB.

**Cause.** Eight copies ran whatever the limit, each with two pages of a whole append.

**Fix.** A copy counts as two of the largest appends, or as the bytes that it lacks, and the running ones share twice the size of the caches. The size of a page
is unknown before it arrives, so an exact charge would need a protocol change.

**Moves** had the same mistake: each group ran two. A node now starts one for each two of the largest appends that fit into the size of its caches. A committed move starts regardless, because its tenant can be unavailable.
Charging each round instead was rejected: its wait would count as copy time, and the move would limit the tenant or cancel itself.
With 24 moves of two 16 MiB appends each on three nodes of 256 MiB, the peak of anonymous memory fell from 335 to 225 MiB, and the time rose from 12 to 35 s (one run each).

**The source** queued every page that it had read. It now answers `THROTTLED` instead of queueing a page of over 2 MiB beyond the size of its caches, which earlier releases retry too.
A source of 256 MiB peaked at 222 MiB both before and after, beside one refilling node of 8 GiB on loopback, so only the unit test shows this part.

**Tests.** `TestCopiesThatCanHaveLargePagesShareAMemoryBudget`, `TestMovesOfAllGroupsShareTheMemoryOfTheirNode`, `TestLargePagesAreRefusedBeyondTheirMemory`.

**Cost.** Below a limit of 1 GiB, fewer groups refill at a time: two at 256 MiB. A move whose source is down delays the node's moves into other groups too. A refused page is read again.
