# A refused `confirm-disk --accept-data-loss` forced a recovery

**Found by** a model that reviewed the restart rule.

**Symptom.** After a power loss, only node 1 was up, and the command was refused for lack of a majority. Once node 2 was up, the plain confirmation of node 1 failed with "is an old copy", also after a restart. Only a recovery, which gives up the third disk, resumed the groups.

**Cause.** The command stored the operator's doubt in the continuity mark as the verdict `Disputed`, which stands for a witness's evidence.

**Fix.** The doubt is a flag of the running process, and a plain confirmation revokes it. Evidence still refuses that confirmation. No cost.

**Test.** `TestAcceptedDataLossPreventsALaterConfirmationOnlyWithARefutation`.
