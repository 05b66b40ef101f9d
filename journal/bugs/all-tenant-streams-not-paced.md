# Streams with a token for all tenants were not paced

**Found by** a model that read the earlier journal and documents.

**Symptom.** Through such a stream, one tenant's stored appends and tailed pages took any amount of processor time.

**Cause.** They were charged to the shared account, which has no limit.

**Fix.** Each is charged to its tenant, whose later appends and positions wait without stopping the stream.

**Tests.** `TestTailOfSeveralTenantsDelaysOnlyTheOneInDebt`. `TestDuplicatesOnASharedStreamDelayOnlyTheirTenant` relied on a free stored append; it now asserts the charge.

**Cost.** One tenant gets the same rate through such a token as through its own: about 170,000 appends/s on 8 cores.

## Frames and requests without a valid tenant

These were first called inherent, because they have no tenant to charge. A model that reviewed the known issues showed that only the offending connection need wait.

**Fix.** Each connection sums the work that it causes the shared account. Every valid request subtracts an allowance that exceeds its own reads and frames.
Above 20 ms, the connection pays from one account for all such connections, and is not read while that is in debt. Connections of nodes are exempt.

**Rejected by reasoning.** A limit on the shared account would slow a gateway's valid appends. A rate for each connection would multiply with their number. Closing the connection would make the outcomes of its valid appends unknown.

**Result.** Three alternating runs on a busy machine, with 4 cores for each node. The gateway appended for 200 tenants in a closed loop.

| | Before | After |
|---|---|---|
| Cores that 4 connections took with `WINDOW_UPDATE` frames | 4.01, 4.02, 3.99 | 0.24, 0.23, 0.22 |
| The gateway's appends alone, in millions | 2.57, 2.30, 2.43 | 2.73, 2.89, 1.88 |
| The same beside those frames | 1.97, 2.07, 1.81 | 2.16, 2.22, 1.76 |

**Tests.** `TestInvalidAppendsOfATokenForAllTenantsAreCharged`, `TestFramesOfATokenForAllTenantsAreCharged`, `TestValidRequestsOfATokenForAllTenantsAreNotPaced`.
As an expected failure, the first sent one invalid append. It now sends 2,000, because a connection's first 20 ms are free.
A reviewer showed that all three pass without the charge for invalid appends and without the wait. `TestBatchedInvalidAppendsOfATokenForAllTenantsWait` fails without either.

**Cost.** A few atomic operations for each socket read and message. Valid appends on an offending connection wait with it.

## Frames between valid requests

**Cause.** Nobody paid for the work that an allowance covered: 400 µs for a call, 100 µs for a message and 20 ns for a byte. So a flood that was mixed with enough valid requests was not paced.

**Fix.** The request's tenant pays for that work, as it does on its own connection. For a message of several tenants, the tenant of a random byte pays. A tenant that is over 250 ms in debt pays nothing more,
so its refused requests cover no frames. Allowances are no longer saved for later.

**Rejected by reasoning.** A smaller allowance would pace a gateway that sends one append in each packet, and so all of its tenants. So would an allowance only for tenants without any debt.

**Result.** On 4 cores of a busy machine, 8 connections sent 12 `WINDOW_UPDATE` frames after each append of one tenant. They got 14,206 and 16,529 appends/s before, and 9,349 and 9,351 after, which is that tenant's part of the cores.
Without those frames, 50 tenants in messages of 64 appends got 223,000 to 358,000 before and 197,000 to 334,000 after, in five alternating runs. That noise hides a cost of up to about 10%.

**Tests.** `TestFramesBetweenValidRequestsOfATokenForAllTenantsAreCharged`, `TestRequestsOfATenantFarInDebtPayForNoFrames`.

**Cost.** One tenant gets no more unary calls or single-append messages through such a token than through its own. Invalid requests on a shared connection can raise the price of a valid one by its allowance.

**Open.** Each new connection gets the 20 ms again. Charging them to the handshakes when it closes would let many closing connections stop all new ones, and without them a gateway's first reads would wait behind a flood. Neither was built.
`TestFramesOfShortConnectionsOfATokenForAllTenantsAreCharged` is expected to fail.
