# Without a metadata quorum, GetTenant exceeded its total timeout and then failed

Found by a model that reviewed the clients' fixes. `tenant get --timeout 500ms` at the last running node failed after 3.5 s. The previous release answered from that node's copy.

**Cause.** The [search for current metadata](cluster-no-failover.md) had its own 3 s, outside the retry policy. The node could then spend the whole deadline of the second request on its own metadata update.

**Fix.** The search gets at most half of the call's total timeout, and the second request the rest. The node's update, and its request for the tenant's usage, each get half of the remaining deadline.

**Tests.** `TestGetTenantStaysWithinItsTotalTimeout`, `TestGetTenantAnswersFromItsCopyBeforeTheDeadline`.

**Cost.** A short timeout gets a stale answer sooner, unless the request has `require_current`.
