# A Read from a Tail handler blocked for 22 s

Found by a model that tested the clients, with appends of 16 MiB and a memory limit of 1 GiB.

**Cause.** The tail's next page held the tenant's response memory at the node until the handler returned, and the handler's read waited for that memory.

**Fix.** If a read that was issued after the start of a stream has waited 250 ms at a node while a page of that node waits for a busy handler, the SDK closes the stream, which frees the memory. It reopens it when the handler returns.

**Rejected.** Any bounded read-ahead in the client leaves one more page at the node. A separate allowance for tails would double a tenant's limit.

**Failed attempt.** 2ab40b0 shared the delayed reads among the clients of a process, which took a read through another `Client` from 19.8 to 0.4 s. It was undone, because it let [unrelated reads slow a tail](delayed-read-collapses-tail-throughput.md).
It is back since a reopened stream starts with pages of 1 MiB.

**Tests.** `TestReadFromATailHandlerIsNotBlockedByTheNextPage`, `TestReadOfAnotherClientFromATailHandlerIsNotBlockedByTheNextPage`.

**Cost.** One page is sent twice.

**Limit.** To a read of another process, or with a token of another subject, the tail is a slow reader like any other.
