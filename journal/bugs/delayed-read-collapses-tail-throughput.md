# A slow read cut another tenant's tail to 5% of its throughput

**Found by** a model that reviewed [the suspension of a tail](read-in-tail-handler.md), which no release had: 2,250 records instead of 43,290, with a handler of 400 ms beside a read of a stalled bucket.

**Cause.** Any delayed read in the process restarted the stream at each batch, and a new stream starts with pages of 32 KiB.

**First fix.** A read counts only if it was issued after the stream's start. Each slow read still restarted the stream once: with one a second, a third reviewer's tail got 10,000 records.

**Second fix.** The SDK marks the stream that replaces a suspended one, and the node starts it with pages of 1 MiB while the tenant's response memory has headroom.
In one run each with a slow read a second: 8,790 records from a node that ignores the mark, and 43,590 from one that does not. Without the reads, 43,290.

**Failed attempt.** Counting only the reads of the handler's current call. A model that reviewed it showed a wait of 22 s for a handler that passes its batches to a worker that reads.

**Tests.** `TestReadThatPrecedesATailStreamDoesNotSuspendIt`, `TestTailHandlerCanWaitForAReadOfItsPreviousCall`, `TestResumedTailStartsWithAFullPage`, `TestTailThatASlowReadSuspendsIsResumedWithFullPages`.
The last replaces an expected failure that required no suspension for another tenant's read. Such a read can wait for the same pool, so it must suspend the tail.

**Cost.** Each suspension sends the pages in flight again, and returns a `MaxBytes` above 1 MiB to that size. A node of an earlier release ignores the mark.
