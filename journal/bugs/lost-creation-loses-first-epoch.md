# A `recovered-ID` tenant refused valid positions if its name had been reused

**Found by** a model that tested recoveries, as a lead.

**Symptom.** A position from before the recovery gets `POSITION_DISCARDED`, although the log has all records.

**Cause.** Clients know the first epoch of a tenant with a reused name, or of one created after a recovery of the metadata, by its `first_epoch_alias`.
That is lost with [the creation](lost-creation-erases-intact-log.md), and no log recorded it.

**Fix.** The leader stores the alias in the group's state when it creates a log, also the target of a move, and the registration copies it. An alias exists only in format version 3.

**Rejected.** Always setting the alias would refuse the positions of every tenant that had none. Accepting both numbers would change the epoch that some clients see without a reported loss.

**Cost.** One more command and one more number for each such log.

**Tests.** `TestLostTenantWithAReusedNameAcceptsItsPositions` and `TestLostTenantWithAReusedNameKeepsItsFirstEpoch`.
