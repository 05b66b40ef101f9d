# One node failure ended most tenants of a large Tail

Found by a model that tested the clients. After a failover one node led 14,000 of a tail's tenants, and refused the request above 10,000.

**Cause.** The SDK put all tenants of a node into one request.

**Fix.** It opens a stream for each 10,000.

**Test.** `TestTailFollowsMoreTenantsAtANodeThanOneStreamPermits`.

**Cost.** None.
