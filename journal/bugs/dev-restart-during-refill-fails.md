# `fairlog dev` could not restart a cluster that was replacing a lost disk

**Found by** a model that reviewed the restart rule.

**Symptom.** After a stop during a refill, or during the rebuild of a removed node, every start failed after a minute. The error asked for `confirm-disk`, but there was no `cluster.json` yet, and the nodes had been stopped.

**Cause.** A stop deletes the continuity marks, and answers [clear no voter beside a lost voter](old-disk-votes-beside-lost-voter.md).

**Fix.** The start confirms the disks that wait for that reason alone. A disk that is known to be old still refuses.

A model that tested the core found the same failure after a node's directory had been deleted while the cluster was stopped. An empty directory cannot be registered without a quorum, so it does not yet count as lost.
The start now confirms the others beside an unregistered member too. That failed at first, because such a node reported no problem until a registration had been refused. It now reports `node_unregistered` while it waits.

**Cost.** In a `dev` cluster, a disk that was restored unnoticed beside a lost one voted, [until the launcher compared the directories](dev-confirms-restored-disk.md).

**Tests.** `TestLocalClusterRestartsDuringARefill`, `TestLocalClusterRestartsAfterADataDirectoryWasDeleted`.
