# A closed TypeScript client opened connections without end

**Found by** a model, with a new row of `sdkScenarios` that closes the client directly after a timeout.

**Symptom.** The process never exited, and opened another connection about every 0.5 s.

**Cause.** The timeout had started a search, and `close` came while a new channel resolved its IP address. grpc-js still delivers that result, which takes the channel from `SHUTDOWN` to `CONNECTING`.
Each dial then had an aborted signal. Node.js 20 reports an error for it, but connects the socket nevertheless, and nothing destroys it.

**Fix.** The SDK's resolver drops the results of a closed channel. A dial that races with `close` is aborted after `net.connect` has returned.

**Cost.** None.

**Tests.** "a client that is closed during the resolution of an IP address dials nothing", and a row of `sdkScenarios`.
