# A deletion that was lost during an upgrade began no epoch

**Found by** a model that tested [the record of a group's drops](recovery-serves-dropped-source.md), which caused it.

**Symptom.** In format version 2, an unwritten tenant was deleted and its name reused. After a recovery of the metadata had lost both, the tenant accepted an offset of its lost namesake.

**Cause.** Only a leader in format version 3 records the deletion of a tenant without a log, but a replica took its list of drops as complete in any version.

**Fix.** Until a group has applied a `RecordDeletion`, any log can have been dropped up to its required metadata version. From format version 3 a leader proposes one for tenant ID 0 before the first drop, trim or confirmation that requires metadata.

**Cost.** If a recovery loses a metadata version that a group required before that entry, its unwritten tenants are listed.

**Test.** `TestEntryOfFormatVersion2MayHaveConfirmedAnyDeletion`. `TestStateOfAnEarlierReleaseMayHaveDroppedAnyLog` expected a complete list after an entry without a `RecordDeletion`, which was this bug. Its entry now has one.
