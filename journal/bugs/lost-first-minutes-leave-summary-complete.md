# After two drains, a summary lacked minutes and was not marked

**Found by** a model that drained nodes under load. Another one found the trigger.

**Symptom.** The node with a leader's usage copies was removed, and in a later minute that leader. Half of the tenants lacked their first two minutes, with no `+` and no warning.

**Cause.** The leader's later minutes had a new copy, so the group's remaining coverage began at the start of a minute. That is also how a new group's begins, and the time before it was no gap.

**Fix.** The time before it is a gap where a replica has seen a leader whose records are lost.

**Not changed.** Those counts are still lost, because copies are not made again. If every replica's files of the first minutes are lost, or they precede format version 5, nothing distinguishes the group from a new one.

**Tests.** `TestLostFirstMinuteOfALeaderMakesASummaryIncomplete`. `TestFirstMinuteWithoutAnyFileMakesASummaryIncomplete` is expected to fail.
