# Behind HAProxy, a Python upload lost its result in every attempt

**Found by** a model that ran writers of the three SDKs through HAProxy 2.6.12 in HTTP/2 mode. Only the Python one stalled, for up to 17 s.

**Symptom.** Without any fault, a bulk append made 600 attempts in 20 s, and each ended with `RST_STREAM` and the code `CANCEL`. The first attempt had stored it.

**Cause.** A node ends an upload without waiting for the end of the request. HAProxy forwards the result and the trailers, and then resets the stream.
If the reset is in the same packet, gRPC's C core drops the messages that no read awaits. `grpc.aio` starts a read only after the response's headers, which for a duplicate are in that packet too.

**Fix.** The SDK starts a read in the core before each write, and ends the request after the last chunk.

**Rejected.** The node could delay its trailers until the request ends. Each upload of an SDK would then end with a cancellation, and an early refusal would hold a call.

**Test.** `test_upload_receives_a_result_that_a_reset_follows`, through a relay that resets streams in that way.

**Cost.** One task for each response, and a private method of grpcio, which the tests run in three versions.
