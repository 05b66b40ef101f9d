# A restore refused the bucket that a healthy cluster used

**Found by** a model that tested changes of `--archive-url` on real processes. [An earlier fix](restore-reads-abandoned-bucket.md) caused it. It was not released.

**Symptom.** A survivor had missed a change from bucket A to B, and was recovered in a copy C of A. Every restore from C failed and advised B, which had 5 of 10 records.

**Cause.** A restore takes the last record in `url-changes/` for the current location. Only nodes that lacked a location recorded it, so nothing superseded the lost change.

**Fix.** A node with the new URL records the change in its bucket too. A recovery of the metadata skips IDs, so that record is the last.

**Cost.** One put for each change and each start of a node after it. A survivor that has missed a mere change of the spelling waits for the operator.

**Test.** `TestRecoveryIgnoresTheVerificationOfAMissedChangeOfTheURL`.

**Remains, by reading.** The first location after an upgrade is not recorded, because a survivor that has missed it must not wait.
A restore can then still fail until the object that it names is deleted.
