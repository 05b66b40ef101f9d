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

**A log of another tenant.** A log showed that its ID was in use, but not by which tenant. A second model showed this on six processes:
all of them were killed within 2 s of the later tenant's creation, so three had its log and none its metadata. A token of the uncommitted tenant then read its records.

- From format version 5, a group records the Raft term of the metadata by which it creates logs, and each node reports that term with its highest log ID.
- A log confirms an unapplied creation only if the survivor has a command of that term, and the creation is not from a later one. One leader has then allocated both IDs.
- Never trusting a log would rename every committed tenant that the survivor has not applied. Saving the metadata before a log's creation would delay first appends, and would not cover a follower.

That costs a command of a few bytes in a group's first creation after each metadata election.
Test: `TestLogOfAnotherTenantDoesNotConfirmAnUncommittedCreation`.

**Below format version 5** a log has no such term, and at first still confirmed the creation. It now confirms none. So in a recovery during the upgrade, a committed tenant that the survivor has not applied
gets a new ID, and its log returns as `recovered-ID`. Test: `TestLogWithoutACreationTermConfirmsNoUnappliedCreation`.
