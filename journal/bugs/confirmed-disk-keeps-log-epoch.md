# A confirmed old disk forked the history under the same epochs, IDs and versions

**Found by** a model that tested replication.

**Symptom.** After `confirm-disk --accept-data-loss`, a reader's position in the discarded records continued in other records, without a failure.
The same cause [reused a tenant ID](confirmed-disk-reuses-tenant-id.md), [skipped metadata changes](confirmed-disk-skips-metadata-changes.md) and [restored discarded records](confirmed-disk-restores-discarded-history.md).

**Cause.** The command let the old disk vote, and skipped only Raft terms.

**Fix.** An old disk never votes without catching up, and the recovery's survey does not count it. The command runs the quorum recovery on the nodes with the newest logs, which
skips IDs and versions and starts log epochs. With the flag, a disk that merely cannot prove its continuity counts as old too, because a restore with a reboot can leave no evidence.
The command refuses while any lost group lacks a running majority, so it cannot give up a node that is only slow to start.

| Option | Verdict, by reasoning |
|---|---|
| Refuse, and point to `node recover` | As safe, but breaks the documented procedure, and needs one command for each source node |
| Skip IDs at the confirmation | Other nodes keep the lost, higher metadata version |
| New epochs after every confirmation | An honest one, after a power loss, would stop every reader with a bare offset |

**What went wrong first.** The second running node never became ready while the lost one was down. A sole voter promoted its learners only all at once, so the group stayed on one disk;
it now promotes each that has caught up. And a learner that its mark covered, but that knew no voters, waited for the lost node's mark; it can now be cleared by answers.

**Tests.** `TestAcceptedDataLossStartsNewEpochsAndTenantIDs` (real processes), `TestRecoveryReplacesAnOldDiskAndPromotesItWhileTheLostNodeIsDown`, `TestAcceptedDataLossMakesAnUnprovenDiskCountAsRolledBack`.
`TestTwoOldDisksWaitUntilTheOperatorAcceptsDataLoss` asserted the fork; `TestTwoOldDisksWaitForARecovery` replaces it. The simulated operator no longer accepts data loss for a disputed disk.

**Cost.** The disks of the nodes that are down are given up, and every other replica of the rebuilt groups is refilled. A recovered group can have two voters, and then needs both.
A [false confirmation](false-confirmation.md) without the flag still forks the history.
