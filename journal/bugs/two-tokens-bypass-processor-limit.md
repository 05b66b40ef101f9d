# A second token removed a connection's processor limit

**Found by** a model that tested the guards.

**Symptom.** After one call with another tenant's token, a tenant got eight times its rate of `GetRoutes`.

**Cause.** Such a connection was charged to the shared account, which has no limit, and only some calls waited for their own.

**Fix.** The last token always pays. On a connection of several accounts each call waits before its handler, each stream before it decodes, and the connection itself above a debt of 250 ms, which only frames and refused calls reach.

**Tests.** `TestCallsOnAConnectionOfTwoTenantsWaitForTheirOwnTenant`.

**Cost.** Behind an HTTP/2 proxy, a tenant with that much debt stops the shared connection, and socket reads are charged to the tenant of the last call.

**Measured.** The tenant gets about 530 calls/s, against 850 with one token. On a loaded machine the node then used 0.69 to 0.91 cores, against 0.56, because calls that wait cost more than their charge.
