# Tail and Read never delivered a large append over a slow link

Found by a model that tested the clients: at 20 Mbit/s an append of 8 MB was transferred again and again.

**Cause.** Only a whole response counted as a sign of life. The probe queued behind the page and timed out, which canceled the transfer. A read also had 5 s whatever its size.

**Fix.** Each KiB that arrives on a node's main connection counts as a response. The default timeout of an attempt does not end a read whose response has begun; the total timeout still does.

**Rejected.** Counting every byte: a node with a stalled event loop still sends HTTP/2 control frames. Extending every read while its connection is busy: a read that is stuck beside a busy tail would not be retried.

**Test.** `TestLargeAppendIsDeliveredOverASlowLink`.

**Cost.** A gRPC statistics handler on the main connection.
