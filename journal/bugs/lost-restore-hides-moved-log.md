# A lost restore hides the target of a later move from the search

**Found by** a model that tested [the fix of a lost move](lost-move-erases-intact-log.md) on real processes.

**Symptom.** Node 3 missed the restore of another tenant, and then a move between two groups on nodes 4 to 6. Disks 1 and 2 were lost, and `node recover 3` ran
before nodes 4 to 6 started. The log had 0 of 100 records, which was reported. After the tenant's deletion, nodes 4 to 6 did not confirm its erasure.

**Cause.** A restore can raise the ID counter by 2^36 or more, far beyond `skippedIDCount`. The target's ID exceeds `end_log_id`, so the search ignores it.
It also exceeds the recovered counter, so `dropUnlistedLogs` keeps it, and `findDroppedVersion` stops at that deletion.

**Fix.** Once a cluster has tenants, its skips are multiples of 2^28, so only a recovery advances the counter's remainder by 2^20. The search compares remainders,
and raises the counter beyond the log that it chooses. The first skip of an upgraded cluster, which any creation causes, had the same effect and is aligned too.
A leader drops every log of a deleted tenant, whatever its ID.

**A second path**, found by reading. A survivor that renumbered unapplied commands searched 2^26 further IDs, which included those after a lost recovery. The search now starts at the earlier counter.

**Rejected.** Adopting any log with an epoch at offset 0. That invalidates the archive segments whose records the group has evicted.

**Cost.** The first skip of an upgraded cluster with tenants has 2^26 possible values instead of 2^36.

**Tests.** `TestLogSearchIncludesALogAfterTheIDSkipOfALostRestore`, `TestLogAfterALostIDSkipIsContinuedOrErased` and `TestLogSearchKeepsNoPositionAfterALostRecoveryOfADataGroup`.
