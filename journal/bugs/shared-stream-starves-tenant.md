# A stream with a token for all tenants starved its tenant's other calls

**Found by** a model that tested the clients. [Pacing such streams](all-tenant-streams-not-paced.md) caused it. It was not released.

**Symptom.** One `Writer` with such a token appended as fast as it could. The tenant's own appends took 2.6 s at the median, and a tail of several tenants delivered 2,798 of 1.4 million records.

**Cause.** The stream's appends resumed at a debt of 5 ms of processor time, whereas calls and tails wait for no debt, which never came.

**Fix.** The stream and the tail's position wait in the same queue as the tenant's calls. The same load then gave a median of 17 ms on a loaded machine, and the tail kept up.

**Tests.** `TestPausedInboxQueueWaitsInTurnWithTheTenantsCalls`, `TestTailOfSeveralTenantsDelaysOnlyTheOneInDebt`.

**Cost.** On two cores, that `Writer` gets about 36,000 appends/s, as with the tenant's own token, instead of 62,000.
