# Memory for active tenants is outside the memory limit (open)

**Found by** a model that tested storage.

**Symptom.** With 45,000 active tenants and `--memory-limit 256MiB`, nodes reach 450 MiB.

**Cause.** No part of the memory plan covers state for each tenant. A heap profile of 320 MB had: usage counts 73 MB, the gate's accounts 36, usage history 32,
key probes 26, admission 22, offset index sections 16, its logs 14 and snapshots 6, key sections 13, leader state 13, metadata 15.

**Fix.** None. The two usage histograms are the only large part that could simply shrink, and without them the heap is still about 215 MB before garbage. Any
such saving only moves the threshold. A bound needs a limit on tenants that follows from the smallest node's memory, or paging of this state. `docs/sizing.md`
now has the real figure.

**Tests.** None.

**Cost.** None.
