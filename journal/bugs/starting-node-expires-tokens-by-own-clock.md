# A starting node decided expiry by its own clock

**Found by** a model that tested the clients.

**Symptom.** With a clock that was wrong by 2 h, a restarting node refused valid tokens for good, and forwarded appends with expired ones.

**Cause.** Until the first peer's reading, the cluster's time is the node's wall clock.

**Fix.** Until then `LogService`, and any token that looks expired, get `UNAVAILABLE`. `CreateToken` reads the time after its metadata update.

**Tests.** `TestExpiryWaitsForTheClustersTime`.

**Cost.** A node that has reached no peer since its start forwards nothing.

**Rejected.** Waiting for a *trusted* time would stop two nodes whose clocks disagree, although they have a quorum. The operator's calls use the own clock, since a lone node must still be recoverable.
