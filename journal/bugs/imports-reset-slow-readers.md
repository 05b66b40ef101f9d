# Imports got other tenants' slow readers reset

**Found by** a model that tested the [limit on socket buffers](../memory-pressure.md), which caused it. No release has it.

**Symptom.** On three nodes of 256 MiB with an archive, 100 HTTP clients read pages of 500 KB at 200 KB/s, while four tenants imported appends of 15 MB. The leader reset 118 of 319 reads.
The build before that limit reset none.

**Cause.** Each socket could queue 1/1,024 of `--memory-limit`, so 64 slow readers filled the sockets' minimum of 1/16 at any limit. A large append lowers the headroom for a moment, and only that minimum then remains.

**Fix.** A socket queues 64 KiB, the memory that the plan has for a connection. The same case, and one with 250 readers, then had no reset.

**Cost.** A page keeps its part of `response_bytes` until its client has taken more of it, so hundreds of slow readers delay each other and large reads. Each cell has the completed reads of one run on loopback.

| Load | Readers | No limit on unsent data | 1/1,024 | 64 KiB |
|---|---|---|---|---|
| 1 GiB, 200 slow readers, 7 s | Slow | 400 | 400 | 400 |
| | Two fast ones, of 16 MB | 242 | 243 | 125 |
| 1 GiB, 600 slow readers, 12 importing tenants, 10 s | Slow | 1,469 | 1,265, and 108 resets | 642 |
| | Two fast ones, of 16 MB | 183 | 144 | 29 |
| 256 MiB, 250 slow readers, 4 importing tenants, 10 s | Slow | 718 | Not run | 500 |

Without a limit, the second load had 814 MiB of anonymous memory, beside which its 600 responses of 670 KB do not fit in 1 GiB.
Fast readers alone are not slower: in two runs of 3 s, four readers of 4 MB pages completed 786 and 797 reads, and 767 and 774 with no limit. No distant reader was measured. 32 KiB slowed the slow readers further.

A limit that follows the recent minimum of the headroom would keep the speed of the first load. It was not built: queued data cannot be taken back, so the first import would still cause resets.

**Remaining.** The minimum covers half of a node's connections at 64 KiB each. More stalled readers than that can still be reset while the node has no headroom.

**Test.** `TestUnsentBytesOfAllSocketsFitTheMemoryOfConnections`.
