# The Python SDK keeps idle connections until a garbage collection

**Found by** a model that [reviewed the request paths](../request-paths-review.md).

**Symptom.** After changes of leader, a client with one append a second still had a connection to each of three replicas after 65 s. It should have one after 30 s. Each counts toward its node's `connections`.

**Cause.** gRPC closes an idle channel's connection only once all of its calls are freed. grpcio 1.83.1 gives each call a done callback, `functools.partial(WeakSet.discard, call)`, and keeps it after the call has ended.
That is a reference cycle, which only Python's collector frees, and a client with few calls allocates too little to start one. The list of unreachable objects had these cycles, and no object of the SDK.

| grpcio | With an idle timeout of 1 s and the collector disabled |
|---|---|
| 1.62.2, 1.80.0 | The connection closes |
| 1.83.1 | It stays. Two of three closed within 3 s of `gc.collect()`, and the third was in use |

**Fix.** The SDK replaces `_register_call` of its own channels with the `add` of their weak set, which drops a freed call by itself. Earlier versions of grpcio never call that method.

**Rejected.** Closing the channel in the SDK needs a count of its calls, since it would cancel one that has just started.

**Cost.** Two more private attributes of grpc.aio. If they are renamed, the cycle returns, and nothing else changes.

**Test.** `test_idle_connection_closes_without_a_collection`. `sdkScenarios` has no row, which would wait for the idle timeout of 30 to 60 s.
