# A move on slow disks waited without a report

**Found by** a model that tested the operator's tools.

**Symptom.** With fsyncs of 700 ms on every node, the move of a small, active tenant was unfinished after 150 s, and no problem named it. The tenant was served.

**Cause.** A move seals its source only after a round of under 2 s, and `move_stalled` covers only the last round.

**First fix.** The target's leader reports `move_slow` from the eighth round on. The move still waited.

**Fix.** A round takes two commits however little it copies, so on such disks no further round is shorter. The last one also waits for a checkpoint at the source, which the limit ignored.
For an operator's move, the limit is now the shortest of those checkpoints if that exceeds 2 s. So the copy at most doubles an interruption that no seal avoids, and a target that is slow beside a fast source still waits.
An automatic move keeps the limit, because balance is not worth that interruption.

| Rejected | Why |
|---|---|
| A flag that permits a longer round | A script cannot know that it needs it |
| Sealing once a round copies few bytes | A stalled target would stop a tenant whose own disks are fast |

**Cost.** The tenant gets `TENANT_MOVING` for that checkpoint and round. Simulated, the whole move takes 79 s with fsyncs of 700 ms, and 128 s with 1.1 s. On three processes, the script with 700 ms ended after 80 s.

**Tests.** `TestMoveOfAnActiveTenantEndsOnSlowDisks`, `TestMoveSealsItsSourceOnlyAfterShortRounds`.
