# Reflection bypassed the processor limit

**Found by** a model that tested the protocols of 2c5a5ba7 on real nodes.

**Symptom.** 32 streams of one tenant took 1.85 of 2 cores, and another tenant's p99 to 59 to 74 ms.

**Cause.** A request of a client stream cost 1 µs and did not wait. No response was charged.

**Fix.** Each such request waits and pays like a call. A response other than a page pays 10 ns for each byte, and 10 µs more on a stream. The node now uses 0.79 cores, and the p99 is 10 ms.

**Cost.** About 0.1 µs of a tenant's processor limit for the response of an append.

**Test.** `TestEachReflectionRequestAndResponseIsCharged`.
