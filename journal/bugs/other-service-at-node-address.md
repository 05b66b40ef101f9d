# Another gRPC service at a node's address ended calls of all three SDKs

**Found by** a model that killed a node, and started a gRPC server without services on its port, as happens when an IP address is reused.

**Symptom.** Writers, tails and workers ended with `INVALID_ARGUMENT` at the next search for a leader, although two nodes were healthy.
In Python and TypeScript, such a server at a stale endpoint was enough: after the failure of a node, a worker's search for tenants moved on to it.

**Cause.** `UNIMPLEMENTED` was a final refusal, because a node of an earlier release answers a new method with it. The earlier fixes covered only [the first lookup](first-endpoint-refusal-is-final.md) and [hedged ones](hedged-lookup-takes-foreign-refusal.md).

**Fix.** A node's `UNIMPLEMENTED` says "unknown method". Any other now counts as a lost connection. The SDK also closes that connection, because the name can lead to the node again.
Without that, a tail would have retried at the other server for ever.

**Test.** The rows `other-service-at-node-address` of `TestSDKScenarios`.

**Cost.** A client whose only endpoint is another service fails at its timeout instead of at once. The error says that the server is not a fairlog node.

**Second fix.** A server that refuses every call with `UNAUTHENTICATED` or `PERMISSION_DENIED`, as with an interceptor, still ended the writers, tails and workers of all SDKs. Another model showed that on three nodes.
A proxy that refuses the token gives the same answer, but at every node. So a refusal without a `Failure` at a node's address counts as a lost connection, until a second address gives one with no successful unary call between.
The rows `refused append` and `refused worker` fail without it, and `refusing proxy` checks that a tail still ends. It costs the Go SDK an interceptor for each call.

**Limit.** Two such servers at once, or one at the address of a cluster's only node, can be taken for a proxy.
