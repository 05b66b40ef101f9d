# `confirm-disk --accept-data-loss` timed out without a cause

**Found by** a model that reviewed the restart rule.

**Symptom.** The command ended with "did not answer" and an unknown outcome, on every attempt, if the metadata group waited for a confirmation on other nodes, or if the node with the newest log ran the release of format version 2.

**Cause.** The server retried until the client's own deadline, so its message never arrived. The earlier release counts an old disk toward the quorum, and finds nothing to rebuild.

**Fix.** Both cases are refused at once, with the next step. Other retries end at nine tenths of the deadline. A failure after some groups were rebuilt is an unknown outcome, not a refusal. No cost.

**Test.** `TestAcceptedDataLossNamesTheWaitingMetadataGroup`. The case with the earlier release was run by hand.
