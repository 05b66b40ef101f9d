# A quiet payer's overlapping appends were refused beside thousands of floods

**Found by** a model that reviewed [the append pool](floods-fill-append-pool.md). At 256 MiB beside 3,000 floods of 30 KB appends, 4 to 9% of the appends in small bursts were `THROTTLED`.

**Cause.** A flood that held nothing got 30 KB of the scarce pool. A payer that held one append got 250 ms of its share, which was 2.4 KB.

**Fix.** A tenant may also hold half as much as the mean holder, up to 32 KiB.

**Rejected on paper.** A fixed allowance of 64 KiB: floods of small appends would take it too, before they are known as floods. All of the mean: the mean would rise with each tenant that reaches it.

**Result.** In the finder's script, none of 3,763 payments was refused, and 3 of 944 appends in bursts.

**Test.** `TestFloodsOfLargeAppendsLeaveMemoryForOverlappingSmallOnes`.

**Cost.** One more atomic operation when a holder takes its first reservation or ends its last.

## The remaining refusals

**First guess.** The rule refused 20 appends of 1 KB while it granted a flood one of 30 KB. Now a tenant may hold in several appends the recent mean of other tenants' first appends, weighted by size.
With an unweighted mean, the payer's own first append lowered that bound, and the test failed. That version still refused one append in each of three runs on real processes.

**Cause.** A trace showed that each of those tenants held nothing. The engine had reported it over its share within the last second, and that alone excluded it from the pool's last eighth.

**Fix.** That report does not count while half of the tenant's share will have paid for its earlier appends within 250 ms, and it holds at most 250 ms of its share. A flood uses all of its share, and stays excluded.

**Result.** Of 947 appends in bursts, four runs refused none. Before, three runs refused 0, 4 and 1. Steady payers beside 600 floods had no refusal in three runs.

**Tests.** `TestFloodsOfLargeAppendsLeaveMemoryForABurstOfSmallOnes`, `TestOneShortBurstDoesNotExcludeATenantFromTheLastEighth`.

**Cost.** One more atomic operation for each result. A new flood of small appends is excluded only after 125 ms of its share.
