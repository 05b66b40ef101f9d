# Failed calls on an unread socket buffered 2 MiB each

**Found by** a model that tested the guards.

**Symptom.** Eight connections took a node to 679 MiB at a limit of 256 MiB.

**Cause.** gRPC keeps a call until its trailers are written. Only calls with an unsent message were reserved, and a failed call has none.

**Fix.** The [stream table](ended-stream-buffers-exceed-memory.md), for the tokens of all tenants too. A connection that does not accept the end of a call for a minute is closed.

**Tests.** `TestFailedCallsOnAnUnreadSocketStayReserved`.

**Cost.** As there.
