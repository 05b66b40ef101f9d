# `APPENDS` omitted the appends that were stored after `LEADERSHIP_LOST`

**Found by** a model that used the product as a new user would.

**Symptom.** Both followers were paused for 3 s. The log then had 106 appends, and the history 102.

**Cause.** An append was counted when its leadership applied it. A proposal that a later leadership committed was counted by nobody, and its retry was a duplicate.

**Fix.** The node keeps the term and the index of each such append. Once its replica has applied that index, from the log or with a snapshot, it counts the append if the terms match.
The successor cannot do that instead: it does not know which of the inherited entries its predecessor has applied, and would count those twice.
The append counts in the minute in which the node learns of it, and has no latency, because the time of its commit is not known. Nothing is added to the path of other appends.

**Limit.** If the node stops or loses the replica before it has caught up, these appends stay uncounted. None is ever counted twice.

**Tests.** `TestUsageCountsAnAppendThatIsStoredAfterLeadershipLost`, `TestUnacknowledgedAppendIsCountedOnceIfItIsStored`.

**Review by another model.** The limit is now a known issue, with the expected failure `TestAppendIsCountedIfItsLeaderStopsBeforeTheCommit`. An exact count would have to be replicated state, since a crash also loses the node's last 12 s.
