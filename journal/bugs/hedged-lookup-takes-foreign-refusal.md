# A slow lookup took another server's refusal as final

**Found by** a model that repeated `TestSDKScenarios` on a busy machine. The row `first-endpoint-refusal-is-final/other cluster` failed once with the TypeScript SDK.

**Symptom.** If another gRPC service had one endpoint's address, and a node took over 100 ms for a lookup, calls of the Python and TypeScript SDKs failed with `INVALID_ARGUMENT`. So did all later calls that needed a lookup.

**Cause.** After 100 ms a lookup also asks the other addresses. The [rule for foreign refusals](first-endpoint-refusal-is-final.md) ended once the nodes were known, because another cluster then refuses with `UNAVAILABLE`.
Another service does not. Its refusal was final, and made it the preferred node.

**Fix.** Once the nodes are known, only their errors count. Any endpoint may still answer. The Go SDK does not hedge.

**Test.** The row `first-endpoint-refusal-is-final/slow lookup`, which failed with both SDKs.

**Cost.** While no node is reachable, a load balancer's refusal of a token is reported as `UNAVAILABLE`.
