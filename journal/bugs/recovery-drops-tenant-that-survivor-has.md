# A recovery dropped a tenant that the survivor had in its WAL

**Found by** a model that tested the archive. All nodes were killed seconds after a tenant's creation. `node recover` listed no tenant, and reads got `TENANT_NOT_FOUND`.

**Cause.** A restarted node does not know that its last metadata entries are committed. The recovery command was applied before them, at a far higher version, so they had no effect.

**Fix.** The plan and the command now apply to a copy of the metadata with the unapplied entries. The result replaces the node's metadata in one event, and the other nodes fetch it whole.

Simply applying the entries first would have added three bugs, because a deposed leader has entries that were never committed:

- Its successor can have given the same ID to another tenant, whose archive the recovered tenant would adopt. If the survivor may have led the last term, a creation keeps its ID only if one of its logs shows that ID in use.
- Its uncommitted deletion would erase a tenant that lived on, and its backup. Such a survivor's deletions are skipped.
- The version that marks where the lost history can differ must stay the committed one, or a log that the lost history dropped goes unreported.

A follower's entry is on a majority unless its leader crashed before its own fsync. That case, with a second creation while the follower is cut off, can still reuse an ID.

**Cost.** A change whose outcome was unknown can take effect at the recovery.

**Tests.** `TestRecoveryKeepsATenantFromTheUnappliedMetadataLog`, `TestRecoveryGivesAnUncommittedTenantNoIDOfTheLostHistory`, `TestRecoveryAppliesNoDeletionThatOnlyADeposedLeaderHas`.

**A second path**, found by a model that reviewed the fix. Only the survivor's applied logs confirmed an ID, so a tenant whose log was on other nodes, or in an unapplied entry, got a new ID.
Every node now reports `max_log_id`, which covers both. Test: `TestRecoveryKeepsTheIDOfATenantThatHasALog`.
