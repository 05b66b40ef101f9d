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

**Open.** A valid request's allowance is more than its tenant pays: 400 µs for a call, 100 µs for a message and 20 ns for a byte. So a flood that is mixed with enough valid requests is not paced.
A smaller allowance would pace a gateway that sends one append in each packet. Each new connection also gets the 20 ms again. Neither was measured.
`TestFramesBetweenValidCallsOfATokenForAllTenantsAreCharged` is expected to fail.
