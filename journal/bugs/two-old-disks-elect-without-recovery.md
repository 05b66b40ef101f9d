# Two old disks elected a leader without a recovery

**Found by** a model that checked client histories.

**Symptom.** Two nodes started on old copies, and the lagging third could refute both. 20 of 30 acknowledged records vanished with no new log epoch and no problem, if the second refutation came 200 ms after the first.

**Cause.** The second disk answered that it was not rolled back, although it had not met its witness yet. The first took that as final, caught up with what was left, and then counted as current for the second.

**Fix.** An answer says whether a voter's mark can still refute the disk, and a disk that is known to be old waits for a final one. The finder wrote this change.

**Cost and limit.** An old disk waits while a rebooted voter cannot reach the third. Nodes of format version 2 do not send the field. Two old disks of which nobody can refute one are not detected, and are beyond guarantee 1.

**Test.** `TestOldDiskWaitsUntilASecondOneHasMetItsWitnesses`.

**Why no fix exists for those.** Two nodes whose disks are restored to one moment, and whose machines have rebooted, have exactly the state of two nodes that lost power at that moment. If the third has witnessed nothing later, so has it. The cluster must resume in the second case, and gets equal inputs in the first.
