# A recovery applied a follower's uncommitted deletion, and reused an uncommitted tenant ID

**Found by** a model that tested the fourth release, on real processes.

**Symptom.** The metadata leader crashed before it had written an entry that one follower had fsynced. The other two continued without it, and later lost their disks.
If the entry was a deletion, the recovery erased the live, held tenant and its archive. If it was a creation, that tenant got the ID and the archived records of a later one.

**Cause.** `SalvageMetadata` doubted only the entries of a former leader. A leader sends an entry before its own fsync, so a follower's are no safer.

**Fix.** Every survivor's unapplied entries are in doubt.

- All commands are applied, and then each deletion, release of a hold and lower retention is reverted and listed. A `CompleteDeletions` proves a deletion, because its proposer had applied that.
- The first command that allocates an ID which no log shows to be in use starts a new range of IDs. An epoch keeps its ID, because the archive's objects carry it.

**Rejected.** Skipping the commands, as before for a leader's deletions. Later commands then choose other groups and IDs than they had in the lost history.
Reading the bucket first, for marks of deletions or for the names of IDs: the metadata group must be recoverable while the bucket is down, because only it can declare the bucket lost.

**Cost.** The operator repeats a committed change that the survivor had not applied. A follower's unapplied creation without a log on any running node gets a new ID, and its archive returns as `recovered-ID`.

**Tests.** `TestRecoveryOmitsAndListsTheDestructiveEntriesOfAFollower`, `TestRecoveryGivesAFollowersUncommittedTenantNoArchiveOfAnother`, and the simulator's `preservation` check.

**Open.** A log shows that its ID was in use, but not by which tenant. The ID is still reused if a running node has the later tenant's log, and none has its metadata.
That needs a replica that receives a data group's entries and no metadata, or restarts of all replicas within 2 s of the creation. `TestLogOfAnotherTenantDoesNotConfirmAnUncommittedCreation` is expected to fail.
Never trusting a log would rename every committed tenant that the survivor has not applied. An exact fix records the metadata's term or the tenant's name in the log's creation, and reports it with each log.
