# Floods made the gate refuse tenants within their share

Found by a model that tested isolation. When 600 floods held three quarters of `append_bytes`, steady payers were `THROTTLED` and then lost their share.

**Cause.** The last quarter of the pool left a tenant 100 ms of its guaranteed rate, five payments, whatever its share. The clients' windows allowed far more,
so each refusal's hint of 250 ms produced a burst that was refused again. The inbox also judged a tenant by its guaranteed rate.

**Fix.** The engine reports the share with each result. The pool leaves 250 ms of it, the inbox uses it too, and while the pool is scarce a window is at most half of what the pool admits.
[The share outlasts the pause](bug-share-lost-after-election.md) of a refusal.

That alone still refused two or three payments in each of two runs on real processes. The floods' *first* appends, which always fitted, can fill the last quarter: 300 tenants of 60 KB are 18 MB.
Counting the new append against the 250 ms did not help. Now a tenant that the engine has just reported over its share gets nothing of the last eighth.

**Tests.** `TestFirstAppendsOfFloodsLeaveMemoryForATenantWithinItsShare`, `TestManyFloodsLeaveMemoryForABurstOfAnEstablishedShare`, `TestWindowFitsWhatAScarcePoolAdmits`, `TestLongWaitInTheInboxDoesNotThrottleATenantWithinItsShare`.

**Cost.** Beside a scarce pool, a client more than about 100 ms away gets less than its share. A new leader's gate knows the share only from the tenant's first results.

**Still open.** Floods that the engine has not reported within the last second can fill the pool with their first appends (`TestNewFloodsLeaveMemoryForATenantWithinItsShare`, expected to fail).
On real processes the fix passed two runs at 1 GiB, and one at 256 MiB refused a single payment; the payers kept their shares and rates. Two attempts failed and were removed:

- Shrinking every burst with what is free of the last eighth passed twice at 256 MiB, but refused three payments in its one run at 1 GiB.
- Also holding large first appends to the burst in the last sixteenth refused payments in two of four runs at 1 GiB. The shrinking cuts the payers' bursts too. Those refusals were not traced.
