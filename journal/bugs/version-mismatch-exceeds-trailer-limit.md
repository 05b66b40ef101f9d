# A large VERSION_MISMATCH did not fit the trailers of stock clients

**Found by** two models, which tested the protocols and the streams of 2c5a5ba7.

**Symptom.** With 100 names of 64 bytes or more, grpcio got no `Failure`, and grpc-go ended its connection. nginx returned 502 from 36 bytes.

**Cause.** The status had all of `current_versions`, up to 35 KB in base64.

**Fix.** The status of a unary `Append` has 2.5 KiB of them, those that differ first, and its message counts the rest. Every status has a bounded message. A node that forwards still gets all, so HTTP, `AppendStream`, `Upload` and the SDKs are unchanged. `Call.End` also waits for room again, so that concurrent trailers cannot overflow the queue.

**Cost.** Such a caller learns fewer versions: about 60 with names of 36 bytes. No status can carry 100 different names of 255 bytes within 8 KiB.

**Test.** `TestLargeFailureFitsTheTrailersOfStockClients`.
