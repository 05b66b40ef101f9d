# A tenant's tails took all of its calls

**Found by** a model that tested the usage history.

**Symptom.** With 1,500 tails of one tenant at a node, its appends there got `THROTTLED` for as long as the tails were open.

**Cause.** Tails and appends used one part of `calls`. A tail keeps its call, and a refused one retries until it gets the next free call.

**Fix.** Once a `Tail` is charged to a tenant, its call moves to a second holder of the same pool.

Refusing tails above three quarters of the one part was not built. That part shrinks as other tenants fill the pool, so with three such tenants the first one's tails would exceed it again. It would also have lowered the number of tails.

**Cost.** A tenant that fills both parts takes up to 7/16 of `calls`, instead of a quarter. Tails of several tenants under a token for all tenants remain in the shared account, and can fill its 7/8.

**Test.** `TestTailsLeaveCallsForTheirTenantsAppends`.
