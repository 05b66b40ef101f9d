# A damaged append made the SDK forget the group's leader

Suspected by a model that read the clients.

**Cause.** The refusal had no `leader_node_id`, so the SDK searched for a leader, which delayed the group's other tenants, and reopened the node's whole tail stream for each retry.

**Fix.** The refusal names the node, and a tail retries such a position within its stream.

**Test.** `TestTailRetriesARefusalOfTheLeaderItself`.

**Cost.** None.
