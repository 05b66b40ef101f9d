# Payments miss the latency target on a disk of 30 MB/s (open)

**Found by** the simulator's latency scripts, which were then moved to 100 MB/s. A model that reviewed the tests restored the slower disk.

**Symptom.** The worst p99 of a second is 35 ms beside a flood, imports and a leader that turns slow, and 31 ms while a node catches up. At one of seeds 1 to 8, 3% of the payments were not answered within their second. At 100 MB/s both are under 12 ms.

**Cause.** Not traced again. The earlier analysis names the pacer's floors, which assume a disk of at least 32 MB/s: see [simulator.md](simulator.md).

**Not fixed.** A lower `point_capacity` did not help then. Nothing else was tried.

**Expected to fail.** The cases of 30 MB/s in `TestPaymentsStayFastBesideASlowReplicaAFloodAndImports` and `TestNodeThatReturnsAfterMinutesCatchesUpBeforeItLeads`.
