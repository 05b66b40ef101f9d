# A tail that caught up delayed its tenant's appends

**Found by** a model that tested the clients.

**Symptom.** On nodes with two cores, a tail of 300 MB raised the p99 of the tenant's 40 appends per second from 3 ms to between 30 and 99. A tail of one tenant did so in 77f9a9b too, and one of several since [its pages are charged](all-tenant-streams-not-paced.md).

**Cause.** The tail read its next page as soon as the tenant had no debt of processor time, so the tenant was nearly always in debt.

**Fix.** A position that is behind waits until its last page is paid for, and so leaves the burst of 20 ms to the appends.

**Rejected by reasoning.** Smaller pages while the tenant is in debt: a tail would fall behind a tenant whose appends cause the debt.

**Test.** `TestTailThatCatchesUpLeavesItsTenantsBurstFree`.

**Cost.** A tenant that is at its processor limit waits once more for the cost of each page. A tenant's own concurrent tails and unary reads can still use up its processor time.

**What went wrong first.** The position waited for all of the tenant's debt. A model that tested this fix saw a tail deliver 34% to 71% of what one `Writer` stored. It now waits only for the cost of its own page. `TestRefillTimeOmitsTheDebtOfOtherCalls`.
