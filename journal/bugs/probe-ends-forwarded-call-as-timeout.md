# A probe ended a forwarded call with a false timeout

**Found by** a model that tested the [probe of peer connections](forwarded-tail-hangs-on-half-open-connection.md), which caused it. No release has it.

**Symptom.** While a leader was paused for 3 s, a forwarded `CheckDeletion` failed after 2 s with `TIMEOUT` and "grpc: the client connection is closing". Before the probe, it succeeded after 3 s.

**Cause.** A call on a connection that the probe closes ends with the code `Canceled`, which `GetFailure` converts to `TIMEOUT`. So `callLeader` tried no other replica.

**Fix.** If its context has not ended, `callLeader` treats that code as `CONNECTION_LOST`, as the client does for its own calls.

**Test.** `TestCallOnAReplacedConnectionContinuesAtTheNextReplica`.

**Limit.** A forwarded `RecoverNode` or `ConfirmDisk` has no other node to try, and is unchanged.
