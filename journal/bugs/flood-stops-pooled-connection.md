# One tenant's flood stopped a proxy's connection

**Found by** a model that read the code of 2c5a5ba7, and another that reproduced it.

**Symptom.** Beside 10,000 calls/s with a timeout of 50 ms, another tenant's median rose from 1 ms to 1.5 s.

**Cause.** A call that timed out while it waited was charged in full, and above a debt of 250 ms the shared socket waited for that tenant. The socket's reads were also charged to the last call's tenant, whoever had sent the data.

**Fix.** The socket never waits for one tenant. Above 250 ms, the account for unattributed work pays. A call that never starts costs 20 µs, and its handler does not run. A stream pays for the reads after its data. A refusal without a token waits instead of the socket, within one tenant's part of `calls`. The median is now 3 ms, and the p99 30 ms.

**Cost.** A tenant with two tenants' tokens on one connection can use the unattributed part of the cores besides its own. A flood above both parts still slows the connection, to their rate: [the proxy must limit that](pooled-flood-above-two-parts.md).

**Test.** `TestFaultOfOneCallLeavesTheOtherCallsOfItsConnection` and `TestStreamPaysForItsDataOnAPooledConnection`.

**Rejected.** Refusing the calls at once lets 500 callers without a pause fill the connection with retries.
