# After two drains, a summary lacked minutes and was not marked

**Found by** a model that drained nodes under load. Another one found the trigger.

**Symptom.** The node with a leader's usage copies was removed, and in a later minute that leader. Half of the tenants lacked their first two minutes, with no `+` and no warning.

**Cause.** The leader's later minutes had a new copy, so the group's remaining coverage began at the start of a minute. That is also how a new group's begins, and the time before it was no gap.

**Fix.** The time before it is a gap where a replica has seen a leader whose records are lost.

**Second fix.** If every replica's files of the first minutes were lost, nothing distinguished the group from a new one. Each file now has the time since which its node has followed the current term.
Coverage that begins with a minute is that of a new group or of a leader from before that minute, and the leader's own file then shows the difference. The whole time before it is a gap.

**Not changed.** Those counts are still lost, because copies are not made again. Files from before format version 5 have no such time.

**Tests.** `TestLostFirstMinuteOfALeaderMakesASummaryIncomplete`, `TestFirstMinuteWithoutAnyFileMakesASummaryIncomplete`.
