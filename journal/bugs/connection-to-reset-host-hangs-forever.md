# A TypeScript connection attempt had no end

**Found by** a model that tested the SDKs on real nodes.

**Symptom.** A client that had connected to a hung node never reached it again after its machine was reset. A process did not exit after `close` while a node of a TLS cluster was paused, and 900 clients that were closed while connecting left 300 descriptors.

**Cause.** grpc-js has no timeout for a dial, a TLS handshake or the first `SETTINGS`, and `close` does not destroy their sockets.

**Fix.** A resolver of the SDK gives grpc-js an address with an `AbortSignal`, which reaches `net.connect` and so ends the socket in any phase. `close` aborts it, as does a channel that has had no connection for 16 s.

**Rejected.** Custom channel credentials get the socket only after the TCP handshake.

**Test.** tests/channel.test.ts, and the row `close-leaves-process-running` of `TestSDKScenarios`.

**Cost.** The resolver interface is experimental, so the SDK requires grpc-js 1.14.x. Sockets to `https_proxy` needed [another fix](typescript-keeps-pending-proxy-socket.md).
