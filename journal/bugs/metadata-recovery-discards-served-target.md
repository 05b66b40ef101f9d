# A metadata recovery started an epoch below the appends of a move's target

**Found by** a model that tested the [redirection](metadata-outage-strands-sealed-tenant.md) of a move's last round.

**Symptom.** The metadata group lost its quorum in a last round, and the target served. After `node recover`, in 5 of 8 runs, readers got a false `POSITION_DISCARDED`,
and a restore had 5 of 15 records or failed. The log itself kept all records.

**Cause.** The source's leader reported its sealed log as ended. If that report preceded the target's `CompleteMove`, the new epoch started at the source's end, and discarded the target's packs.
Only a dropped source waited for the target.

**Fix.** A sealed source waits too, with or without `redirected`, which the recovery can have lost. An active target completes the move. An inactive one asks for the source's log, and only then does the epoch start.
That request counts only if it names the tenant's `surviving_version`, so one from before the activation, or from before an earlier recovery, does not.

**Cost.** The verification of the source's group waits for a leader of the target group. `node recover` reports an unfinished recovery if that group needs a recovery too.

**Tests.** `TestMetadataRecoveryStartsNoEpochBelowTheAppendsOfATarget`. `TestMetadataRecoveryContinuesASealedSourceWithAnInactiveTarget` checks that the wait ends.
