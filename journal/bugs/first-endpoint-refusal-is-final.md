# A new client took one endpoint's refusal as final

**Found by** a model that read the SDKs.

**Symptom.** If another cluster or another gRPC service had the first endpoint's address, calls of all three SDKs failed with `UNAUTHENTICATED` or `INVALID_ARGUMENT`, although the second endpoint served them.

**Cause.** A call [names its cluster](reused-ip-pins-connection-to-wrong-node.md) only once a node has named it.

**Fix.** Until then, such a refusal is final only after the other endpoints have refused too, or have stayed silent: for 1 s in Python and TypeScript, and for `SilenceTimeout` in Go.

**Test.** Three rows of `TestSDKScenarios`.

**Cost.** A wrong token is sent to every endpoint.
