# After a move, a recovery dropped appends that the source's survivor had

**Found by** a model that tested the fourth release, on real processes. A model that read the code found the second case.

**Symptom.** Both groups of a finished move lost their quorum. The log lacked the acknowledged appends whose commit the source's survivor had not learned.
A source on the survivor's own disk could also precede the tenant's last epoch, and then gave discarded records as committed.

**Cause.** Every record of a source counted as committed. So the source was retained before its last entries were applied, and a local one was not checked against the epoch.

**Fix.** A source has a confirmed offset: its applied end, or the epoch's start if it can precede that epoch. The recovery takes the source with the highest one.
It copies the further records only if its own log is a prefix of them, and the new epoch starts before them.
A node does not list its sources while one is in a group without a leader that has unapplied entries, so the order of the two recoveries does not matter.

**Cost.** A field of a retained log, from format version 5. The target's recovery can wait for that of the source.

**Tests.** `TestRecoveryOfASourceGroupKeepsTheMovedLog`, `TestRecoveryCopiesNoUnconfirmedAppendThatTheTargetContradicts`, `TestLocalSourceFromBeforeAnEpochConfirmsNoRecordOfThatEpoch`.
