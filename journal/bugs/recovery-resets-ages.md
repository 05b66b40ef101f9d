# After a recovery, an idle tenant refused new keys as expired

**Found by** a model that tested key expiry with recoveries and restores on real processes, whose clocks it advanced from outside.

**Symptom.** In a cluster with an archive, a tenant whose keys had all expired answered `KEY_EXPIRED` to new keys with the current `first_sent_time`,
from 12 to 48 minutes after `node recover`. Retention of an idle log was late by its idle time.

**Cause.** The salvage passed the archive's last commit time to `AdvanceTime` even if the log already had it. That moves the last span of the timeline to the present.
The leader then corrected the date of the key horizon to the time of the recovery, and the margin for client clocks extended it by an hour.

**Fix.** The salvage records the time of the archive, or of a copied key, only if it is later than the log's. `AdvanceTime` is unchanged, because replicated commands use it.

**Cost.** None. Appends that the survivor takes from a snapshot still age from the recovery.

**Test.** `TestRecoveryKeepsTheAgesOfAnIdleLog`.
