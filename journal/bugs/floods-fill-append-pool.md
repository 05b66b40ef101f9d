# Floods made the gate refuse tenants within their share

Found by a model that tested isolation. When 600 floods held three quarters of `append_bytes`, steady payers were `THROTTLED` and then lost their share.

**Cause.** The last quarter of the pool left a tenant 100 ms of its guaranteed rate, five payments, whatever its share. The clients' windows allowed far more,
so each refusal's hint of 250 ms produced a burst that was refused again. The inbox also judged a tenant by its guaranteed rate.

**Fix.** The engine reports the share with each result. The pool leaves 250 ms of it, the inbox uses it too, and while the pool is scarce a window is at most half of what the pool admits.
[The share outlasts the pause](share-lost-after-election.md) of a refusal.

That alone still refused two or three payments in each of two runs on real processes. The floods' *first* appends, which always fitted, can fill the last quarter: 300 tenants of 60 KB are 18 MB.
Counting the new append against the 250 ms did not help. Now a tenant that the engine has just reported over its share gets nothing of the last eighth.

## The first append, and a new leader

Floods that the engine had not yet reported could still fill the pool with their first appends. And a model that reviewed isolation traced the remaining refusals to leader transfers:
a new leader's gate knew a share only from the tenant's first result, so it held the appends of the handoff to the guaranteed rate.

**Fix.** The gate also reads the share that the previous leader announced. In the last sixteenth, the burst and the 64 KiB that a first append may have both shrink with what is free.

The second rule had been tried alone, and removed when two of four runs refused payments. Shrinking over the whole last eighth had refused three in one run.
With both rules, five of five runs on real processes refused nothing, at 256 MiB and 1 GiB. With six transfers of the payers' groups at 256 MiB, three of three runs refused payments before, and none of three now.

The first version held a first append to the shrinking burst. A model that tested it found that 1,500 floods then had 8 to 19% of the appends of quiet payers refused, whose 250 ms were about one payment,
while 1 MB of the pool was free. Now a first append that is smaller than the floods' always fits.

## Tests

`TestFirstAppendsOfFloodsLeaveMemoryForATenantWithinItsShare`, `TestManyFloodsLeaveMemoryForABurstOfAnEstablishedShare`, `TestWindowFitsWhatAScarcePoolAdmits`, `TestLongWaitInTheInboxDoesNotThrottleATenantWithinItsShare`,
`TestNewFloodsLeaveMemoryForATenantWithinItsShare`, `TestNewFloodsLeaveMemoryForASmallerFirstAppend`, `TestNewLeaderAdmitsABurstOfTheAnnouncedShare` and `TestFollowerKnowsTheShareOfASteadyPayer`.

## Cost

Beside a scarce pool, a client more than about 100 ms away gets less than its share. In the last sixteenth, a first append that is as large as the floods' can be refused while it would still fit.
