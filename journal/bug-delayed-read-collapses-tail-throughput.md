# A slow read cut another tenant's tail to 5% of its throughput

**Found by** a model that reviewed [the suspension of a tail](bug-read-in-tail-handler.md), which no release had: 2,250 records instead of 43,290, with a handler of 400 ms beside a read of a stalled bucket.

**Cause.** Any delayed read in the process restarted the stream at each batch, and a new stream starts with pages of 32 KiB.

**Fix.** Only a read of the same `Client` counts, and only if it was issued after the stream's start.

**Failed attempt.** Counting only the reads of the handler's current call. A model that reviewed it showed a wait of 22 s for a handler that passes its batches to a worker that reads.

**Tests.** `TestReadThatPrecedesATailStreamDoesNotSuspendIt`, `TestTailHandlerCanWaitForAReadOfItsPreviousCall`.

**Cost.** A handler's read through another `Client` waits again.

**Open.** Each slow read of the same `Client` restarts the stream once. With one a second, a third reviewer's tail got 10,000 records instead of 43,290, which release 77f9a9b gets.
The suspension stays, because its absence blocks a handler for 22 s without any fault. Ignoring other tenants' reads was not built: they can wait for the same pool.
`TestSlowReadOfAnotherTenantDoesNotSuspendATail` is expected to fail.
