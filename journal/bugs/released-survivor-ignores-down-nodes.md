# A survivor of c141ecf rebuilds the metadata beside intact nodes that are down

**Open**, and inherent in that release.

**Symptom.** Of six processes, nodes 2, 4 and 6 were upgraded, and nodes 1 to 4 were stopped. `RecoverNode`, sent to node 5 of c141ecf, rebuilt the metadata group
without naming the intact nodes 2 and 4. That is the trigger of [a known loss](metadata-recovery-exempts-down-zones.md).

**Cause.** The survivor plans and applies the command alone. The nodes that could object are down.

| Option | Result |
|---|---|
| The CLI refuses such a survivor | Done earlier |
| An upgraded node refuses to forward `RecoverNode`, or `ConfirmDisk` with `accept_data_loss` | Done. It forwarded both. `TestUpgradedNodeForwardsNoRecoveryToAnEarlierRelease` |
| A running upgraded node withholds its report | Rejected: the survivor's status needs the same report, and no upgraded node need be running |
| A returning node refuses the recovered metadata | Rejected: the rebuilt groups can have acknowledged other appends at the same offsets by then |

**Test.** `TestSurvivorRefusesARecoveryBesideDownNodesBeforeItsUpgrade` is expected to fail. `scripts/test-upgrade` runs it.
