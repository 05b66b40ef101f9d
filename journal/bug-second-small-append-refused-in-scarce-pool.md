# A quiet payer's overlapping appends were refused beside thousands of floods

**Found by** a model that reviewed [the append pool](bug-floods-fill-append-pool.md). At 256 MiB beside 3,000 floods of 30 KB appends, 4 to 9% of the appends in small bursts were `THROTTLED`.

**Cause.** A flood that held nothing got 30 KB of the scarce pool. A payer that held one append got 250 ms of its share, which was 2.4 KB.

**Fix.** A tenant may also hold half as much as the mean holder, up to 32 KiB.

**Rejected on paper.** A fixed allowance of 64 KiB: floods of small appends would take it too, before they are known as floods. All of the mean: the mean would rise with each tenant that reaches it.

**Result.** In the finder's script, none of 3,763 payments was refused, and 3 of 944 appends in bursts. Those were not traced. They are listed with [the bursts](bug-bursts-within-a-share-wait.md).

**Open.** The rule still refuses a burst above both half of the mean holder and 250 ms of the tenant's share, which may explain those three. `TestFloodsOfLargeAppendsLeaveMemoryForABurstOfSmallOnes` is expected to fail.

**Test.** `TestFloodsOfLargeAppendsLeaveMemoryForOverlappingSmallOnes`.

**Cost.** One more atomic operation when a holder takes its first reservation or ends its last.
