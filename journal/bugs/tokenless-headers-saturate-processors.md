# Headers without a token saturated the processors

**Found by** a model that tested the protocols of 2c5a5ba7 on real nodes.

**Symptom.** Eight connections sent 440 fields for each call, and took 1.9 of 2 cores. A tenant's p99 was over 250 ms.

**Cause.** A frame cost 5 µs whatever its size, no byte before a token was charged, and grpc-go refused the calls before they were.

**Fix.** Each call pays `CallWork`, and 40 ns for each byte of its header list above 2 KiB. So does an HTTP request that fails authentication. Socket reads before a token are charged after the first 1 ms. The floods of this bug and of the redirects now take 0.4 to 0.56 cores, and the p99 is 4 to 11 ms.

**Cost.** Nothing for a header list of up to 2 KiB, where each field counts 32 bytes more.

**Test.** `TestEachHeaderFaultIsChargedBySizeAndIsNotRepeated`, `TestEachFrameTypeIsChargedByItsSize` and `TestBodyWithoutATokenIsCharged`.
