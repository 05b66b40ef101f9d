# `node recover` discarded the metadata of intact nodes in zones that were down

**Symptom.** Zone c was down during a move. Zones a and b then stopped, and nodes 1 and 2 lost their disks. With only zone c running,
`node recover 3` kept 10 of 100 appends, although two intact disks had all.

**Cause.** [The check of down nodes](metadata-recovery-ignores-down-nodes.md) exempted zones without a running node, so that the loss of two zones needed no list.
The simulator did not call that check at all, so its tests had never built this trigger.

**Fix.** The metadata group is rebuilt only if every registered node runs on its registered directory or is given up. `--lost-zones` keeps the command short.
A node on an empty directory counts as missing, because its volume may only be unmounted. The server and the simulator both call `Survey.PlanRequest`.
Named nodes are checked against the salvaged metadata: otherwise the command could ask for a node whose addition the survivor has not applied, and then refuse its ID.

The missing members of the rebuilt groups are still given up without being named. The preview lists them, and their directories are quarantined, not deleted.

**That was not enough.** Nodes save the metadata every 2 s. If the target's nodes stopped right after a move, they restarted without it, and the recovery kept 3 of 5
appends in all four simulated timings, although every intact node ran. The log search does not cover a source that is rebuilt too.
A node now saves the metadata at once when a move into one of its groups starts, and the leader copies nothing before its own checkpoint has it.
The start suffices, because a recovery extends a source from the target of its unfinished move. It costs one checkpoint for each move on three nodes, before the first round.
Followers are not awaited, so the move is still lost if the leader's disk is lost too, and no follower ended that checkpoint during the whole move. No test builds that case.

**What could be deleted.** The plan was to remove the special cases for nodes that return with later metadata. Most are still reachable:

| Code | Verdict |
|---|---|
| The zone exemption, the check of groups without a majority, and the checks for earlier releases | Deleted |
| `ReportUnlistedGroups`, `checkLostMembership`, unlisted and recreated replicas | A recovery by this release cannot reach them, since a node saves the metadata before it creates or deletes a replica. But c141ecf's metadata can still list a node that was down, its disks can hold unlisted replicas, and it can run a recovery during an upgrade. Without this code such a node deletes intact logs |
| `requireGroupReports` | No log has that command, so replay does not need it. It stays because the tests of the row above need it to build c141ecf's result |
| The log search, and lost tenants | Reachable through the 2 s above: a tenant's creation or deletion is not saved at once |

**Cost.** After the loss of two zones the operator names them. A node that is only down must return, or be given up and refilled.

**Tests.** `recovery_down_nodes_test.go`, and `TestMetadataRecoveryNeedsTheNodesOfOtherGroupsOrTheirDeclaredLoss` on processes.

**Review.** The case that no test built [lost appends](move-saved-only-by-lost-leader.md), so a majority is now awaited. `confirm-disk --accept-data-loss` with the new flags worked on six processes. It marks the disk as an old copy before it checks `--lost-zones`, by reading.
A survivor of c141ecf ignores both rules while the CLI claimed them, so the CLI now refuses it (`TestRecoveryNeedsAnUpgradeOfTheSurvivor`). Not tried: a metadata recovery beside down nodes under load.
