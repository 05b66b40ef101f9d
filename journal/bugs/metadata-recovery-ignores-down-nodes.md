# `node recover` discarded the metadata of intact nodes without naming them

**Found by** two models that tested recoveries on real processes, as the shared trigger of four losses.

**Symptom.** `node recover 3` exited with 0 while nodes 4 to 6 were down. At their start they lost [a tenant](recovery-renumbers-recent-tenant.md),
[a move](lost-move-erases-intact-log.md) or [a group](lost-group-addition-erases-moved-log.md).

**Cause.** Every node stores the metadata, and a recovery starts from the newest copy of the running ones. Nothing required the others to run or to be given up.

**Fix.** The command names the down members of each group that has no running majority and is not rebuilt. It continues once they run, or `--lost-nodes` gives them up.
A group with a running majority needs no check: one of those nodes has each entry that the group has committed.

| Option for zones in which no disk runs | Result |
|---|---|
| Require `--lost-nodes` | Rejected: the documented commands for two lost zones would fail |
| Give up their nodes implicitly | Rejected: it discards intact disks that the operator has not named |
| Exempt them | Chosen. Intact nodes can thus still return after a recovery, so the other fixes remain necessary |

**Cost.** The metadata group stays down until those nodes start or are given up.

**Test.** `TestMetadataRecoveryNeedsTheNodesOfOtherGroupsOrTheirDeclaredLoss`.

The exemption [was removed](metadata-recovery-exempts-down-zones.md) after c141ecf.
