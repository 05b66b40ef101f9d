# Socket buffers were outside the memory limit

**Found by** a model that measured uncharged work.

**Symptom.** One tenant sent appends of 60 KB on 500 connections. Its leader had 198 MiB of anonymous memory and 111 MiB of socket buffers, at a limit of 256 MiB. A cgroup of version 2 counts both.
An earlier run reached 1.8 GiB at a limit of 1 GiB, and was never reproduced. Three causes of such a peak are gone: [ended streams](ended-stream-buffers-exceed-memory.md), [unread sockets](unread-socket-buffers-exceed-memory.md)
and [forwarded reads](forwarded-read-exceeds-memory.md).

**Cause.** The node stops reading a tenant that is in debt, so each of its sockets fills. Nothing counted those buffers, and the heap's garbage could take 7/8 of the limit beside them.

**Fix.** The node [measures them](../memory-pressure.md), counts them against the Go runtime's limit, and resets the largest payer's connections if they exceed what is left. That case now peaks at 209 MiB in all.
The peer transport's sockets count too, and are never reset: a node that caught up had 36 MiB in its sockets.

**Cost.** A system call for each socket and check. On a node that is short of memory, a flood's connections are reset.

**Open.** Sockets can fill between two checks, and the heap then needs a collection to shrink. With appends of 1 MB, they had 124 MiB for a moment, and the node 246 MiB in all. A heap that is full of garbage at that moment would exceed the limit.
`TestSocketsStayWithinTheHeadroomBetweenChecks` is expected to fail.
No cgroup of version 2 was available, so the sums are of version 1's separate counters.

**Tests.** `TestUnreadSocketsAreClosedWhenTheirBuffersExceedTheHeadroom`, `TestExcessSocketsAreThoseOfTheLargestPayers`, `TestSocketBuffersLowerTheRuntimeLimit`, `TestSocketsOfPeersLowerTheHeadroomAndTheRuntimeLimit`, `TestUnreadBytesCountAsSocketMemory`, `TestUnsentBytesCountAsSocketMemory`.
They replace an expected failure that asked for a fixed `SO_RCVBUF` of 64 KiB, which would limit an import to 3 MB/s at a round trip of 20 ms.
