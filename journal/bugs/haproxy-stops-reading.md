# HAProxy 2.6.12 deadlocks when one client connection sends and receives large messages

**Found by** a model that tested [pooled connections](pooled-connection-resets-heavy-calls.md) with `http-reuse always`.

**Symptom.** A grpc-go client with stream windows of 128 KiB sent appends of 3 to 8 MB beside reads of 4 to 8 MB on one connection. Every call on HAProxy's connection to the node then hung until its deadline.
HAProxy was idle, with unread bytes in both of its sockets. It showed in 4 of 4 runs, both before and after the node began to reset single calls. Runs through nginx 1.31 with appends of 3 MB did not show it.

**Cause (inferred from the sockets).** HAProxy stops reading a connection while one of its streams has a full buffer. A request waits for the node's `WINDOW_UPDATE`, which is behind a response.
That response waits for the client's `WINDOW_UPDATE`, which is behind the request.

So a request must exhaust the node's window. That is 2 MiB, or 32 KiB after an overflow of `unread_bytes`. With 64 heavy streams beside the large reads, on one client connection:

| At the overflow, the node | Result |
|---|---|
| Stops the connection | 5 of 5 runs pass |
| Resets the call | 7 of 7 runs have failed calls |
| Reduces the windows | 4 of 4 runs deadlock |

With the writes and the large reads on separate client connections, 4 of 4 runs pass with reduced windows.

**Open.** The node can send nothing that HAProxy would read, so it has no test. No later HAProxy was tried.
