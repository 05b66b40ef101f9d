# A recovery replaces a recent tenant by an empty one

**Found by** a model that tested recoveries on real processes.

**Symptom.** Node 3 was killed 0.1 s after the creation of a tenant on nodes 4 to 6. Disks 1 and 2 were lost, and `node recover 3` ran before nodes 4 to 6 started.
The tenant had another ID and 0 of 100 records, and the final report listed no loss.

**Cause.** `SalvageMetadata` [keeps the ID of an unapplied creation](recovery-drops-tenant-that-survivor-has.md) only if a running node reports a log that uses it.
The group has no log or drop of the new ID, so the verification begins no epoch.

**Fix.** Only an entry stores the commit index, so the leader commits one more before it acknowledges a creation. After a restart it then applies the creation as committed.
A tenant can still get a new ID if the leader crashed before its own fsync of that entry. The recovery gives each such tenant an epoch at offset 0, and lists it.

**Rejected.** Keeping the ID without evidence can give the tenant the log and the archive of another one.

**First attempt.** The leader added the entry to every creation. Two simulator tests then had no unapplied creation to recover, and three that depend on their seed's
schedule failed. The server now requests it with `store_commit_index`, which the simulator's other tests do not set.

**Cost.** A creation takes two commits instead of one.

**Test.** Both cases of `TestRecoveryKeepsTheIDOfATenantWhoseLogIsOnStoppedNodes` fail without their part of the fix.
