# A recovery of the metadata that loses a `group add` erases the logs in the new groups

**Found by** a model that tested [the fix of a lost move](bug-lost-move-erases-intact-log.md) on real processes.

**Symptom.** Node 3 missed a `group add` and a move from group 2 to the new group 6, both on nodes 4 to 6. Disks 1 and 2 were lost, and
`node recover 3` ran before nodes 4 to 6 started. The log then had 0 of 110 records, although no disk with its records was lost. The loss was reported.

**Cause.** `reconcileReplicas` deletes a replica whose group the metadata does not have, without a quarantine. `startLogSearch` asks only the groups
that the metadata has, so it finds no target and begins an epoch at offset 0.

**Still open.** No fix was attempted, for lack of time. The nodes would have to keep such replicas, the search would have to wait for every node instead of
every group, and a new command would have to register the group again. A `group add` after the recovery can have reused its ID by then.

**Workaround.** Start every node with an intact disk before the recovery, as the runbook says.

**Test.** `TestTenantContinuesInAnIntactGroupWhoseAdditionIsLost` is expected to fail if the addition is lost, and passes otherwise.
