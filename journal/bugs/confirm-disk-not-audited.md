# confirm-disk had no audit entry

**Found by** a model that tested the guards.

**Symptom.** A node began to vote after `--accept-data-loss`, and no node logged who had asked.

**Cause.** The handler never wrote one.

**Fix.** The receiving node and the named one log it with the client's token ID. So do injected faults, and refused drains and removals.

**Tests.** `TestDiskConfirmationAndRefusedRemovalAreAudited`.

**Cost.** `confirm-disk` first asks the other nodes about the token, for up to 750 ms.
