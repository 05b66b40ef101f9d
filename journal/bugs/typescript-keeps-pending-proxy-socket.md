# TypeScript cannot destroy a socket whose proxy has not answered

**Found by** the model that [limited connection attempts](connection-to-reset-host-hangs-forever.md).

**Symptom.** With `https_proxy`, a `CONNECT` without an answer outlasts `close`, and keeps the process alive until the proxy ends it.

**Cause.** grpc-js then uses its own resolver, and passes no signal to `http.request`.

**Fix.** The channel dials the proxy as it dials a node, and its credentials send the `CONNECT` on that socket. So `close` and the timeout of a connection attempt destroy it.

**Cost.** The SDK imports `mapProxyName` from a file of grpc-js, so that the variables keep their meaning. Its dependency is already limited to one minor version.

**Tests.** "close destroys a socket whose proxy has not answered", and two rows of `sdkScenarios`.
