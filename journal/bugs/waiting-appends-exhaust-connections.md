# Appends that waited for memory took all of a token's connections

**Found by** a model that reviewed 6e17081, which caused it.

**Symptom.** At 256 MiB, two tenants of a gateway each had one slow HTTP upload, and together sent 15 appends of 200 KB per second. After 24 s those held 358 connections, and a third tenant's point appends on new connections were `THROTTLED`.
With its own token, one tenant did that to its own point appends at 5 per second. It also happened when the client closed each request after 2 s.

**Cause.** [The wait for memory](large-request-starves-in-pool.md) grew from 10 s to 2 minutes, and each waiter holds a call and a connection. `net/http` detects a closed socket only once the body is read.

**Fix.** After 10 s, a wait ends if half of `calls` or `connections` is in use, or half of the tenant's part of the first or of the token's part of the second.

**Result.** In those three cases no point append was refused, and the gateway held at most about 200 connections.

**Test.** `TestLongWaitForMemoryEndsWhenCallsOrConnectionsAreScarce`.

## An idle tenant's only append was refused

**Cause.** That rule also ended the waits that were about to be granted, although a few waiters cannot exhaust anything.

**Fix.** The oldest append of each of the first 16 tenants that hold nothing of the pool keeps waiting. A tenant's further appends, which caused the exhaustion, still end after 10 s.

**Result.** At 512 MiB, beside ten uploads of 13 s each and 450 idle connections of a gateway, 2 of 3 appends of 16 MB were refused after 10 s. Now all 3 are stored, after up to 11.7 s.

**Test.** `TestFirstWaitOfEachIdleTenantOutlastsAShortageOfConnections`.

**Cost.** Up to 16 calls and connections for each of the two pools stay in use during a shortage. Any other append is refused after 10 s on such a node.
