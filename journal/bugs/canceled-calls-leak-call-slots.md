# Canceled calls leaked their slots

**Found by** a model that tested the guards.

**Symptom.** About 1 in 300 reads that were canceled near their response kept a slot of `calls`, until the tenant was locked out.

**Cause.** A call was held until gRPC freed a marker buffer, which it does not do for a stream that was just reset.

**Fix.** The marker is gone. The [stream table](ended-stream-buffers-exceed-memory.md) sees the reset itself.

**Tests.** `TestCanceledCallsReleaseTheirReservations`.

**Cost.** None.
