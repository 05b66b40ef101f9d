# A recovery undid an acknowledged trim, and did not list it

**Found by** a model that tested [the omission of unapplied changes](recovery-applies-followers-uncommitted-deletion.md), on real processes, before its release.

**Symptom.** The survivor had fsynced the trim, but not applied it. The log started at offset 0 again, and the report was silent in two cases:
the cluster was at format version 4, or the tenant had since moved to a group that another node rebuilt.

**Cause.** The omitted trim was a field of the tenant's new epoch. The metadata of version 4 cannot have that field, and the recovery of a move's source starts no epoch for the tenant.

**Fix.** The survivor keeps the omitted trims in its checkpoint, by tenant ID, and adds them to its own reports. The replicated fields are gone.
A trim leaves the list once the tenant's log on that node has it.

**Cost.** Only the node that has omitted a trim lists it. If it has no replica of the tenant, each later `node recover` on it lists the trim again, until the tenant is deleted.
By reading, that misleads nobody: a second trim to the same offset changes nothing, and gets `POSITION_DISCARDED` if a later recovery has cut the log below it. Asking the tenant's leader would let a lost group delay the report.

**Both at once.** Below format version 5, a move's source is retained without its unapplied entries, as in 2c5a5ba7, so its trims were skipped and still not listed.
They are now listed up to the retained log's end, because later offsets can be given to other records.

**Tests.** `TestRecoveryListsAnOmittedTrimDuringAnUpgrade`, `TestRecoveryListsAnOmittedTrimOfAMovesSource`.
