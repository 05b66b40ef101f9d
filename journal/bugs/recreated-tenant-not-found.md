# A call by name got TENANT_NOT_FOUND for a tenant that existed

Found by two models, which tested the clients and recorded histories. After a tenant was deleted and created again, a client that had been redirected once, or whose lookups went to a partitioned node, got the final error `tenant "ledger" has tenant_id 20, not 18` although it had given no ID.

**Cause.** The SDK replaced a cached ID only on a call's first redirect, and repeated the lookup at the node that had supplied the stale ID. A `Tail` kept its first ID for good.

**Fix.** A refusal of an ID that the caller did not give always leads to a new lookup, at the node that refused it. Only a lookup that finds no tenant is final. An append with an unknown attempt still keeps its ID. A tail fixes its ID with its first records, or when the node reports the deletion of a tenant that it was following. A position with an epoch and no ID is confirmed by a read, because the node does not guard it against a reused name.

**Tests.** `TestCallByNameReachesARecreatedTenantAfterARedirect`, `TestStaleNodeDoesNotHideARecreatedOrMovedTenant`.

**Cost.** None in speed. An idle tail needed [another fix](tail-continues-in-recreated-tenant.md).
