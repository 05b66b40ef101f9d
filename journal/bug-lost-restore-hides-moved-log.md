# A lost restore hides the target of a later move from the search

**Found by** a model that tested [the fix of a lost move](bug-lost-move-erases-intact-log.md) on real processes.

**Symptom.** Node 3 missed the restore of another tenant, and then a move between two groups on nodes 4 to 6. Disks 1 and 2 were lost, and `node recover 3` ran
before nodes 4 to 6 started. The log had 0 of 100 records, which was reported. After the tenant's deletion, nodes 4 to 6 did not confirm its erasure.

**Cause.** A restore can raise the ID counter by 2^36 or more, far beyond `skippedIDCount`. The target's ID exceeds `end_log_id`, so the search ignores it.
It also exceeds the recovered counter, so `dropUnlistedLogs` keeps it, and `findDroppedVersion` stops at that deletion.

**Still open.** No fix was attempted, for lack of time. An ID cannot distinguish a lost restore from a lost recovery, so each log would have to store its epoch.

**Test.** `TestLogSearchIncludesALogAfterTheIDSkipOfALostRestore` is expected to fail.

**Erasure.** The finder saw the erasure of such a tenant still pending after 120 s; by reading, it never ends. Together with [a new tenant ID](bug-recovery-renumbers-recent-tenant.md), `erase_time` was set while its keys stayed on three disks.
