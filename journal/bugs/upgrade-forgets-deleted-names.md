# A reader continued in a recreated tenant if the deletion preceded format version 2

**Found by** a model that tested the operator's tools. A read at offset 5 of a deleted log returned records 5 to 7 of its successor.

**Cause.** Format version 1 records no deleted name, and an upgraded cluster took every name without an entry for unused.

**Fix.** The names are gone, but the ID counter shows whether a deletion can have happened: a tenant and its log take two consecutive IDs.
If such a pair has no owner when a cluster of the first release reaches format version 3, every name counts as used before.

**Rejected.** Upgraded nodes could remember the deletions that they apply, but that misses all earlier ones, and their copies would differ.
Marking the existing tenants too would stop every running reader at the upgrade.

**Cost.** In such a cluster, tenants that are created later refuse a nonzero offset without a `log_epoch`, as a reused name does.
Replaced nodes and repeated moves can also leave such a pair.

**Tests.** `TestDeletionAtVersion1MakesOffsetsOfLaterTenantsAmbiguous`, and `TestDeletionBeforeAnUpgradeDiscardsItsOffsets` on real
processes. The last replaces the finder's script, which waits for format version 2.
