# One call closed a proxy's connection for all tenants

**Found by** a model that tested the protocols of 2c5a5ba7 on real nodes, and another that found the further cases by reading.

**Symptom.** One call with an invalid token and a wrong cluster ID ended another client's `Tail`. So could a client that stopped reading, a revoked token, or a trim under a slow read.

**Cause.** grpc-go has no method that drops a stream's queued messages, so the node closed the connection.

**Fix.** `caller.resetCall` ends one stream. A misdirected call causes a `GOAWAY`, and none if it lacks a valid token on a connection that has had one. See [the design](../charged-input.md).

**Cost.** A reset call has the status `INTERNAL` without a `Failure`, which the SDKs retry. If the client does not even read its socket, the memory is freed 5 s later than before.

**Test.** `TestFaultOfOneCallLeavesTheOtherCallsOfItsConnection`, `TestConnectionThatAcceptsNoResetIsClosed`, `TestResetStreamEndsOnlyThatCall` and `TestStreamWithoutAWindowIsResetAlone`.

**Wrong guess.** At first, unread data reset its stream after 5 s on every connection. One tenant's own connection then stopped for 5 s for each of hundreds of streams. Such a connection is closed as before, and a pooled one resets the stream at once.
