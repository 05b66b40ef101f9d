# A waiting trim deleted records after a hold was confirmed

**Found by** a model that tested the operator's tools.

**Symptom.** A trim waited 3 s for an election. A hold that was set meanwhile returned 200, and the trim then deleted every record.

**Cause.** Only the receiving node checked the hold, once. A leader's check alone would not be enough: its metadata can be stale,
and its proposal can commit seconds later.

**Fix.** The leader checks the hold in the event that proposes the trim. A hold returns only after the tenant's group has committed an
entry that requires its metadata version (`COMMIT_METADATA`), as a deletion does. Every trim thus precedes that entry or sees the hold.
A change of `retention_age`, `retention_bytes`, `key_retention` or `max_key_age` waits likewise, since it can forbid a deletion too.
It waits even if it lowers a limit: the repetition of a change that timed out cannot tell whether the first attempt raised it.

**Cost.** These changes need a quorum of the tenant's group. Without one they are committed, but end as `TIMEOUT` with an unknown outcome.
The wait first started at format version 3, so one old node anywhere disabled it, as a model that tested upgrades found
(`TestHoldWaitsForAnUpgradedLeaderAtFormatVersion2`). It was then still skipped if the leader answered `INVALID_ARGUMENT`, as one of format version 2 did. Such nodes are now refused, so that case is deleted.

**Tests.** `TestHoldStopsATrimThatStartedBeforeIt`, `TestProtectingSettingIsNotConfirmedWhileATrimCanCommit`, `TestHoldIsNotConfirmedWhileTheLeaderLacksIt`, `TestHoldIsNotConfirmedByTheLeadersRefusal`.

**Review by another model.** Only a response without a failure confirms a change. The last test fails if `INVALID_ARGUMENT` does too. Not tried on processes.
