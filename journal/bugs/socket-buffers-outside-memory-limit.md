# Socket buffers and slow readers

**Found by** a model that measured uncharged work.

**Symptom.** The kernel's receive buffers are outside `--memory-limit`, a slow reader holds `response_bytes`, and one run reached 1.8 GiB at a limit of 1 GiB.

**Fixed.** Three causes of such a peak are gone: [ended streams](ended-stream-buffers-exceed-memory.md), [unread sockets](unread-socket-buffers-exceed-memory.md)
and [forwarded reads](forwarded-read-exceeds-memory.md). That run was never reproduced, so which of them it was, if any, is unknown.

**Open.** Kernel buffers are bounded only by `connections` times `net.ipv4.tcp_rmem`. A fixed `SO_RCVBUF` within a connection's 64 KiB would limit an import to 3 MB/s at a round trip of
20 ms, so none is set. The kernel shrinks the buffers under memory pressure. A slow reader [no longer keeps its page](../stalled-readers.md).

**Expected to fail.** `TestReceiveBufferOfAConnectionFitsItsMemory`.
