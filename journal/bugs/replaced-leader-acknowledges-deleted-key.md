# A replaced leader acknowledged appends from a deleted tenant's keys

**Found by** a model that tested consensus, and by one that checked histories (`deleted-log-acknowledges-append`).

**Symptom.** Pause a leader, delete its tenant and create the name again, then repeat an import at the paused node. It answered
200 (`duplicate`) and `STORED` with the deleted log's offsets. The appends were in no log.

**Cause.** An answer from a stored key skipped the read barrier, as if "stored" were permanent. A deletion or a recovery ends it.

**Fix.** Every final answer from the leader's own state waits for a ReadIndex round (`endIfLeading`): a duplicate, `STORED`,
`KEY_CONFLICT`, and `QUOTA_EXCEEDED` and `DISK_FULL`, which the SDK does not retry. The remaining unconfirmed answers are
`THROTTLED`, `UNAVAILABLE`, `NOT_LEADER` and `TENANT_MOVING`, which say nothing about a log, a pipeline's `PREDECESSOR_MISSING`,
which rests on the stream's own history, and a tail within 100 ms of a commit, whose records are committed and carry their tenant ID.

**Rejected.** A lease like the tail's would save the round, but trusts a clock that a suspend stops. `ConfirmProposals` would make
a retry wait for unrelated commits, which a full disk can stop.

**Cost.** One round trip to a follower, without an fsync, for each batch of such answers. They now need a quorum.

**Tests.** `TestReplacedLeaderGivesNoFinalAnswerFromItsOwnState`, `TestReplacedLeaderDoesNotResolveAKeyAsStored`.
