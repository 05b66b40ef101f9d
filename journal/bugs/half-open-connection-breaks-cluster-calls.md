# The status reported healthy groups as leaderless after a half-open connection

**Found by** a model that tested forwarding, also in release 77f9a9b. A node's connection to a peer went silent while new ones worked. For all 40 s of the test,
its status reported the peer's groups without a leader, and `GetTenant` had no usage.

**Cause.** Nothing probed a connection that only cluster calls used.

**Fix and cost.** Those of the [forwarded Tail](forwarded-tail-hangs-on-half-open-connection.md). Calls in the 2 s that the probe takes still find the peer silent.

**Test.** `TestHalfOpenConnectionOfWatchesAndClusterCallsIsReplaced`.
