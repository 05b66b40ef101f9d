# A flood of calls above two parts of the cores slows a pooled connection

**Found by** the model that fixed [the smaller floods](flood-stops-pooled-connection.md), by reading.

**Symptom.** Behind an HTTP/2 proxy, a client starts calls faster than two tenants' parts of the cores can read them: by their prices, about 10,000 a second for each core of the node.
Or it keeps more calls without a token open than one tenant's part of `calls`. The connection is then read at that rate, and other tenants' calls queue in it.

**Cause.** The node must read a call to learn whose it is, and cannot tell a proxy from one client with two tokens. Without a bound on those reads, that client would take all cores.

**Open.** `TestFloodAboveTwoPartsDoesNotStopAPooledConnection` is the expected failure. A fix needs a way to trust a proxy, which is a feature.
