# With name lookups of 2.5 s or more, clients and forwarding nodes never connect

**Symptom.** Lookups of up to 1.8 s work. At 5.1 s, as when the first server of `resolv.conf` is down, `fairlog append --timeout 60s` fails, and so does every append that a restarted node must forward.

**Cause.** The SDK's dial deadlines include the lookup and never grow: 2 s for the append stream, and 5 s for gRPC. No result is kept. The peer transport already leaves the lookup outside its deadline.

**Fix.** A lookup outlives its dial, and its result is kept. Probes do not close a connection that is in its first dial. See [dialing](../dialing.md).

**Tests.** `TestClientConnectsDespiteSlowNameLookups`, `TestSlowLookupOutlivesItsCallerAndIsRefreshed`.
