# The Go SDK redialed a node that was down for as long as it stayed down

Found by CI, in which `TestClientStopsDialingAFormerLeaderThatIsDown` failed once. It then failed in about 1 of 80 runs with the race detector.

**Symptom.** A minute after its last call, a client still dialed a stopped node four times a second. Once the node returned, it got a handshake and a connection that no call needed, from each such client.

**Cause.** A gRPC connection redials until it is closed or has been idle for 30 minutes. The SDK [closed a failed one](../many-tenants.md) only where it opens an append stream.
Any other call that made the first dial left it redialing: each read and each bulk append did. In the test's rare order, which was inferred and not traced, the stream started on the dying transport, and a probe made that dial.

**Fix.** `watchConnection` closes a connection that has failed to connect for 2 s while no probe waits for it, whichever call has opened it.

**Cost.** One goroutine for each main and bulk connection. A client that only appends on framed streams has neither.

**Wrong guess.** Closing it at once. A call that waits for the first dial would then end as canceled, without the dial's error.

**Test.** The same test, which now also sends a read and a bulk append. Without the fix, those two failed in 20 of 20 runs. With it, the append passed in 1,600 of 1,600.
The Python and TypeScript SDKs were not checked for this.
