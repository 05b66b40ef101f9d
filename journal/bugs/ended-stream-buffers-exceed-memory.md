# Streams that were no longer read buffered 2 MiB each

**Found by** a model that tested the guards.

**Symptom.** One token took a node to 594 MiB at a limit of 256 MiB, with every pool empty.

**Cause.** After a malformed batch nobody read the stream, its handler was blocked in a send, and gRPC buffered the whole window.

**Fix.** The socket of a gRPC connection is a `streamTable`, which reads the frame headers in both directions. It holds a call's slot until its trailers or a reset have passed and its handler has returned, and reserves `unread_bytes` for each frame above 32 KiB that the handler has not read. Without room it stops reading, and closes the connection after 5 s.

**Tests.** `TestDataOfAStreamThatIsNoLongerReadIsReserved`. `TestEndedCallsAreCountedUntilTheirResponsesAreWritten` asserted the earlier reservation of a whole window; it now asserts the bytes that arrived, both call slots and the tenant's limit.

**Cost.** Two lock operations for each frame and each 16 KiB that a handler reads; not measured. A call that stops a connection also stops its other calls.

**Rejected.** A reservation in each handler cannot be complete, because gRPC's buffers outlive handlers. Dropping the frames of ended calls leaves those of calls that wait.
