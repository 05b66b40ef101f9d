# The source of a move was freed while its target was on one disk

**Found by** a model that tested the fourth release, on real processes.

**Symptom.** A sealed move ended in a recovered group with one voter. After 6 hours the three healthy disks of the source freed the log, and the loss of that voter lost all of it.

**Cause.** The age freed a source whatever the target's replicas had reported.

**Fix.** After 6 hours a source needs the reports of a majority of them, instead of none. One dead member still does not hold it.

**Cost.** The source stays while two members of the target are down. Low space and a deletion free it as before.

**Test.** `TestRemoteSourceOfAMoveStaysWhileItsTargetIsOnOneDisk`.
