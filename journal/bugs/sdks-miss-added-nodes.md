# A client with a steady leader never learned of added nodes

**Found by** a model that reviewed the SDKs, from another's lead.

**Symptom.** Nodes 2 and 3 were replaced, with `node add`, `drain` and `remove`, and then node 1 was killed. The new nodes served, but the writers and the tails of fixed positions of all three SDKs stalled, if node 1 had led their group.

**Cause.** A client learned the nodes only from lookups, and a steady leader gives no cause for one.

**Fix.** While it has calls, a client asks the node that serves them: in Python and TypeScript every 5 s, and in Go 2.5 to 5 minutes after a call.

**First attempt.** In Go, the first call after the interval made the lookup. Idle clients that resume together would all have connected at once, and `TestAppendReturnsToARestartedLeaderWithoutALookup` failed.

**Tests.** `TestClientFindsANodeThatWasAddedBesideItsLeader`, and the row `sdks-miss-added-nodes` of `TestSDKScenarios`.

**Cost.** One `GetRoutes` in each interval. A Go client that only appends opens a connection for it, for 2 s. That is why its interval is long and random. A goroutine waits meanwhile.

**Limit.** A client that has made no call since the additions, or a Go client within 5 minutes of them, still needs a known node or an endpoint that answers. Idle clients would otherwise have to keep connections.
