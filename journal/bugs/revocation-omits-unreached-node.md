# `token revoke` reported success for a node that it had not reached

**Symptom.** Beside a paused node the command exited with 0 and named no node, although that node accepted the token when it resumed without its peers.

**Cause.** `spreadRevocation` discarded each node's error, and its own wait for the save could end without one.

**Fix.** The response lists the registered nodes that have not confirmed the save. The CLI names them and exits with 3.
An unknown outcome instead of a field was rejected: the SDK would repeat the call until its deadline whenever a node is down, and the revocation is committed.
That a [cut-off node accepts the token](known-18-revoked-token-at-isolated-node.md) remains.

**Tests.** `TestRevocationNamesTheNodesThatHaveNotConfirmedIt`. It replaces `TestRevocationDuringAnUpgradeHasReachedEveryNodeWhenItReturns`, which needed a live node below format version 3.

**Review by another model.** With a paused node the command exited with 3, that node did not serve the token when it resumed, and a repetition exited with 0. Beside nodes of c141ecf, all three refused the token. Not tried: a partition, or load.
