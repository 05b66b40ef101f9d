# A recovery replaces a recent tenant by an empty one

**Found by** a model that tested recoveries on real processes.

**Symptom.** Node 3 was killed 0.1 s after the creation of a tenant on nodes 4 to 6. Disks 1 and 2 were lost, and `node recover 3` ran before nodes 4 to 6 started.
The tenant had another ID and 0 of 100 records, and the final report listed no loss.

**Cause.** `SalvageMetadata` [keeps the ID of an unapplied creation](bug-recovery-drops-tenant-that-survivor-has.md) only if a running node reports a log that uses it.
The group has no log or drop of the new ID, so the verification begins no epoch.

**Still open.** No fix was attempted, for lack of time. Keeping the ID without that evidence can give the tenant the log of another one.
An epoch at offset 0 for each such tenant would at least report the loss.

**Test.** `TestRecoveryKeepsTheIDOfATenantWhoseLogIsOnStoppedNodes` is expected to fail.
