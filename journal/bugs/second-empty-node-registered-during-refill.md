# A second unmounted node was registered

**Found by** a model that reviewed the guarantees. A model that tested replication then showed it on three nodes.

**Symptom.** While one node refilled, a second started once without its volume. It was registered, its intact directory was quarantined, and their groups lost their quorum.

**Cause.** The registration was refused only if all of the node's groups were refilling. The metadata group is done within a second.

**Fix.** It is refused if any group is replacing a lost disk or a removed node, unless that group's change can wait for this node.

**What went wrong first.** The intact directory then still waited for an operator: the start on the empty one had reset its continuity mark, and answers [clear nobody beside a lost voter](old-disk-votes-beside-lost-voter.md). The file now keeps the previous disk's mark.

**Tests.** `TestSecondEmptyDirectoryIsNotRegisteredWhileAnyGroupRefillsTheFirst`, `TestMarkOutlivesStartsOnEmptyDirectories`.

**Cost.** If two disks are really lost, none of the second node's groups refills before `node recover`. The mark's file doubles to 64 KiB.
