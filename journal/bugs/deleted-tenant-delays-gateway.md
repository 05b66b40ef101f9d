# A deleted tenant delayed its gateway's other tenants

**Found by** a model that reviewed 6e17081, which caused it.

**Symptom.** One gRPC connection with a token for all tenants had a quiet tenant, and one with 600 streamed or 64 unary appends in a closed loop. That one was deleted, and its producers continued. The SDK was not affected.

| The quiet tenant's p99 in ms, with 2 cores for each node | Streamed | Unary |
|---|---|---|
| Before 6e17081 | 8, 8, 7 | 7, 10, 7 |
| With it | 81, 82, 61 | 41, 36, 38 |
| With the fix | 5, 3 | 5, 4 |

**Cause.** Most of the connection's requests then had no valid tenant, so [all of it was paced](all-tenant-streams-not-paced.md).

**Fix.** A call or a parked append of an unknown tenant waits for the same account itself, and then gives its connection an allowance.
It holds `calls` or `message_bytes` meanwhile, so the connection still waits once half of that pool is in use.

**Test.** `TestAppendOfAMissingTenantWaitsInsteadOfItsConnection`.

**Cost.** While that account is in debt, `TENANT_NOT_FOUND` takes longer, as does a streamed append of a tenant that the node does not know yet. Both apply only to tokens for all tenants.
