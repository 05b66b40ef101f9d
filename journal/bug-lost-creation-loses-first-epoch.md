# A `recovered-ID` tenant refuses valid positions if its name had been reused

**Found by** a model that tested recoveries, as a lead. Only a unit test shows it.

**Symptom.** A position from before the recovery gets `POSITION_DISCARDED`, although the log has all records.

**Cause.** Clients know the first epoch of a tenant with a reused name, or of one created after a recovery of the metadata, by its `first_epoch_alias`.
That is lost with [the creation](bug-lost-creation-erases-intact-log.md), and no log records it.

**Still open.** No fix was attempted. Always setting the alias would refuse the positions of every tenant that had none.
Accepting both numbers would change the epoch that some clients see without a reported loss. An exact fix must store the alias in the group's state.

**Test.** `TestLostTenantWithAReusedNameKeepsItsFirstEpoch` is expected to fail.
