# Imports got other tenants' slow readers reset

**Found by** a model that tested the [limit on socket buffers](../memory-pressure.md), which caused it. No release has it.

**Symptom.** On three nodes of 256 MiB with an archive, 100 HTTP clients read pages of 500 KB at 200 KB/s, while four tenants imported appends of 15 MB. The leader reset 118 of 319 reads.
The build before that limit reset none.

**Cause.** Each socket could queue 1/1,024 of `--memory-limit`, so 64 slow readers filled the sockets' minimum of 1/16 at any limit. A large append lowers the headroom for a moment, and only that minimum then remains.

**Fix.** A socket queues 64 KiB, the memory that the plan has for a connection. The same case, and one with 250 readers, then had no reset.

**Cost.** A page stays in the node until its client has taken more of it. In single runs of 10 s beside the imports, 250 such readers completed 500 reads, and 718 with no limit on unsent data. The imports completed 34 appends, and 66.
Fast readers are not slower on loopback: in two runs of 3 s, four readers of 4 MB pages completed 786 and 797 reads, and 767 and 774 with no limit. No distant reader was measured. 32 KiB slowed the slow readers further.

**Remaining.** The minimum covers half of a node's connections at 64 KiB each. More stalled readers than that can still be reset while the node has no headroom.

**Test.** `TestUnsentBytesOfAllSocketsFitTheMemoryOfConnections`.
