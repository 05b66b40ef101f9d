# A Read from a Tail handler blocked for 22 s

Found by a model that tested the clients, with appends of 16 MiB and a memory limit of 1 GiB.

**Cause.** The tail's next page held the tenant's response memory at the node until the handler returned, and the handler's read waited for that memory.

**Fix.** If a read has waited 250 ms at a node while a page of that node waits for a busy handler, the SDK closes the stream, which frees the memory. It reopens it when the handler returns.

**Rejected.** Any bounded read-ahead in the client leaves one more page at the node. A separate allowance for tails would double a tenant's limit.

**Another `Client`.** The clients of a process share their delayed reads by node and token subject, because that is who shares the memory. Sharing by node alone would let one tenant's archived reads suspend another's tail.
On one real node with two tokens of a tenant, the blocked reads took 19.8 s before, and 0.4 s after.

**Tests.** `TestReadFromATailHandlerIsNotBlockedByTheNextPage`, `TestReadOfAnotherClientFromATailHandlerIsNotBlockedByTheNextPage`.

**Cost.** One page is sent twice.

**Open.** A read of another process still waits for the node to close the stalled connection, as `TestReadOfAnotherProcessFromATailHandlerIsNotBlockedByTheNextPage` shows.
Closing the stream whenever a handler is slow would cover it. That was not built: a new stream starts with pages of 32 KiB, so a handler with a fixed cost for each batch would never get large ones.
