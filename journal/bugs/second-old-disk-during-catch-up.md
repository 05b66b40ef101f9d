# A second old disk lowered the floor of the first

**Found by** a model that reviewed [the fix for two old disks](two-old-disks-elect-without-recovery.md).

**Symptom.** One restored node was catching up when a second was restored. Both were refuted, yet they elected a leader: 200 of 220 appends vanished without a recovery.

**Cause.** Only a replica that had not started weighed its refutation against a second failed disk. One that was catching up accepted that disk's shorter log as its new floor.

**Fix.** It weighs them too, and keeps its floor. The finder wrote this change.

**Test.** `TestSecondOldDiskDoesNotLowerTheFloorOfTheFirst`.
