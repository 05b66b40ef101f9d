# Imports got other tenants' calls refused

**Found by** a model that tested the [shrinking pools](../memory-pressure.md), which caused it. No release has it.

**Symptom.** Three nodes of 256 MiB with an archive had 280 idle HTTP tails, eight tenants that imported appends of 15 MB, and eight that read such appends. A tenant with two small appends at a time
got `THROTTLED` for `calls` or `connections` in 71 of 452 attempts. The build before the shrinking pools refused none of 663.

**Cause.** A large append takes the headroom below zero for a moment, and each pool's capacity then fell below its usage: 311 connections of 232. Reserved bytes are soon released, but idle connections and tails are not. So the node refused every new call.

**Fix.** Only the pools of bytes shrink. The same case then had no refusal in 796 appends.

**Cost.** None was measured, because a lower capacity closes no open connection. With 7,500 active tenants, 60 floods on 480 connections, imports and reads, one run each peaked at 248 MiB of anonymous memory
with the shrinking of those two pools, at 226 without it, and at 271 with no shrinking at all. Connections and calls that open while a node has no headroom can again take their whole parts of the plan.

**Test.** `TestConnectionsAndCallsAreAdmittedBesideIdleOnesWithoutHeadroom`.
