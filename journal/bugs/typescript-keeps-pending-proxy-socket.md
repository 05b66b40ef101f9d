# TypeScript cannot destroy a socket whose proxy has not answered

**Found by** the model that [limited connection attempts](connection-to-reset-host-hangs-forever.md).

**Symptom.** With `https_proxy`, a `CONNECT` without an answer outlasts `close`, and keeps the process alive until the proxy ends it.

**Cause.** grpc-js then uses its own resolver, and passes no signal to `http.request`.

**Open.** "close destroys a socket whose proxy has not answered" is the expected failure. A fix needs a change of grpc-js, or a tunnel of the SDK's own.
