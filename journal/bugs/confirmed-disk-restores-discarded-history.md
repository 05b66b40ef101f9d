# A restore returned the records that a confirmation had discarded

**Found by** a model that tested the archive.

**Symptom.** After `confirm-disk --accept-data-loss`, both histories had segments of one log epoch. A restore took the longer, discarded chain.

**Cause, fix and cost** are those of the [kept log epoch](confirmed-disk-keeps-log-epoch.md). The archive discards the objects beyond the start of a new epoch.

**Test.** `TestAcceptedDataLossStartsNewEpochsAndTenantIDs` shows the epoch, and `TestRecoveryUnderLoadWithAnArchive` its effect on the archive.
