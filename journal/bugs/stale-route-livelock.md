# One partitioned node made a moved tenant unreachable

Found by a model that tested the clients. With one node partitioned from its peers, 3 to 8 of 18 clients could not reach a moved tenant for as long as the partition lasted.

**Cause.** Lookups always went to one preferred node. A leader search learned that the route was wrong, and then asked that node again.

**Fix.** A node that contradicts a route becomes the preferred node. A search asks the replicas in turn, so a stale contradiction is overruled by the next one.

**Test.** `TestStaleNodeDoesNotHideARecreatedOrMovedTenant`.

**Cost.** None.
