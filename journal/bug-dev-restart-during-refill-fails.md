# `fairlog dev` could not restart a cluster that was replacing a lost disk

**Found by** a model that reviewed the restart rule.

**Symptom.** After a stop during a refill, or during the rebuild of a removed node, every start failed after a minute. The error asked for `confirm-disk`, but there was no `cluster.json` yet, and the nodes had been stopped.

**Cause.** A stop deletes the continuity marks, and answers [clear no voter beside a lost voter](bug-old-disk-votes-beside-lost-voter.md).

**Fix.** The start confirms the disks that wait for that reason alone. A disk that is known to be old still refuses.

**Cost.** In a `dev` cluster, a disk that was restored unnoticed beside a lost one votes, as it did before that rule.

**Test.** `TestLocalClusterRestartsDuringARefill`.
