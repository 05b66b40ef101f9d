# A recovery of the metadata erased a log that three intact disks had

**Found by** a model that tested recoveries on real processes.

**Symptom.** Node 3 missed a move between two groups on nodes 4 to 6. Disks 1 and 2 were lost, and `node recover 3` ran before nodes 4 to 6 started.
The log then had 0 of 100 records, also under a hold and with a complete archive.

**Cause.** The recovered metadata listed the source. Its leader reported it as dropped, which began an epoch at offset 0, and the target's leader dropped its log as unlisted.

**Fix.** A recovery of the metadata group gives every tenant a `LogSearch`, and leaders keep the active and sealed logs that it can choose. If the listed log has ended,
every data group commits the recovered metadata and reports those logs. The tenant continues in the one with the highest ID, in a new epoch at its end. Another recovery restarts the search.
It chooses no log from before the tenant's last epoch. One from [after a lost recovery](search-adopts-log-of-lost-epoch.md) gets its epoch at offset 0. The recovery raises the format version to 3, so no earlier release meets the new command.

**Rejected.** Refusing the recovery while two members of another group are down. After the loss of two zones, those nodes never start. [A narrower refusal](metadata-recovery-ignores-down-nodes.md) exempts such zones.

**Cost.** A tenant whose listed log has ended is unavailable until every data group has a leader or is recovered. The status reports `recovery_waiting`.

**Tests.** `TestTenantContinuesInTheIntactTargetOfALostMove` fails in 9 of its 12 cases without the fix. `TestLogSearchChoosesNoLogOfAGroupThatIsRecoveredAfterItsReport` covers later recoveries.

**A recovered target** kept 0 of 5 records, because its recovery repaired only the logs that the metadata listed. It now also salvages the newest complete log of each tenant that has a search.
The search waits for that group like any other, and starts the epoch at offset 0 if it chooses such a log, which can have uncommitted records. `TestRecoveredTargetOfALostMoveKeepsItsAppends` keeps 5 of 5.
A first attempt let the recovery adopt the log, with its positions, if every other group had reported. It still kept 0 of 5: no report counts until the two dead nodes are given up, which that recovery does.

**Still open.** The target is dropped as before if the source group of the lost move is recovered too, unless one node rebuilds both. The loss is reported.

- A recovered source that has missed the seal looks like a log that never moved, so every tenant of its group would have to wait for every other group.
  `TestRecoveredSourceOfALostMoveKeepsTheAppendsOfItsIntactTarget` is expected to fail: it keeps 3 of 5 records.
  An attempt made the recovered log's epoch provisional while two nodes were down, and searched before it served. It kept 5 of 5, and the simulator's other recovery tests passed.
  But after the loss of two zones of six nodes, a read of a recovered tenant failed until the second survivor's recovery. It was not kept: it puts the search into each such recovery,
  and it removes an epoch that the archive may already have recorded, which was not tested.
- If two nodes recover the two groups, the source's recovery ends the search too. `TestTargetOfALostMoveThatIsRecoveredLikeItsSourceKeepsItsAppends` is expected to fail: it keeps 0 of 5 records.

**Closed** after c141ecf: a recovery of the metadata group [waits for every node](metadata-recovery-exempts-down-zones.md). `TestMetadataRecoveryKeepsAMoveFromAGroupThatItRebuilds` and `TestMetadataRecoveryKeepsAMoveBetweenGroupsThatOtherNodesRebuild` replaced the expected failure.
