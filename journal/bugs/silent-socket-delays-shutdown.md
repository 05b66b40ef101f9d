# Silent sockets and calls in debt outlasted the shutdown timeout

**Found by** a model that tested the guards.

**Symptom.** With `--shutdown-timeout 2s`, a node exited after 10.5 s. A call that waited for its tenant's processor time delayed it without a bound.

**Cause.** `grpc.Server.Stop` waits for each handshake and each handler, and that wait could not be canceled.

**Fix.** At the deadline the server closes every socket, and waits at most 100 ms more. A wait for processor time ends when the node stops.

**Tests.** `TestShutdownEndsSilentSocketsAndCallsInDebt`.

**Cost.** None.
