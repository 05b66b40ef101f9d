# A restored image of a former one-node cluster led alone

**Found by** a model that reviewed the [restart rule](../rollback-limits.md), which had made it a precondition.

**Symptom.** A machine image from before the cluster grew has the old `--join` too. Cut off for 1 s, it led alone and acknowledged appends.

**Cause.** A node without seeds cleared itself after a reboot.

**Fix.** That case is deleted. `fairlog dev` passes `--assume-no-rollback` to a single node.

**Tests.** `TestCopyOfAOneNodeClusterDoesNotLeadAfterTheClusterHasGrown` now keeps the image cut off. `TestOneNodeClusterResumesAfterAReboot` asserted the case, and became `TestOneNodeClusterResumesAfterARebootOnceItsDiskIsConfirmed`.
`TestSmallClustersGrowToThreeReplicas`, the test of `fairlog serve` with one node and the harness of package `node` now confirm the disk.

**Cost and limit.** A one-node cluster needs `confirm-disk` after a reboot. An image from before the very first start still founds a new cluster, because it equals a first start.

**Expected to fail.** `TestImageFromBeforeTheFirstStartOfAOneNodeClusterDoesNotLeadAlone`.
