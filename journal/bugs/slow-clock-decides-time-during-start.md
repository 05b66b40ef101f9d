# A slow clock decided the time until the first election

**Found by** a model that tested [the previous fix](one-slow-clock-decides-time-of-two-nodes.md). All nodes were killed 2 s after the cluster's first append, and two restarted, one of them 48 hours behind.
Appends that waited through the restart were dated 48 hours back, and an expired token worked.

**Cause.** The clock learned only applied commit times. A start does not apply a group's last entries, because no later record shows their commit. So they refuted the slow clock only at the tick after an election.

**Fix.** Before it hears a peer, a node gives its clock the commit times of the appends and fences in its unapplied entries too. An entry that never commits had the cluster's time as well.
Updating the clock when a term starts would not have covered tokens, which are checked without a leader.

**Tests.** `TestReplayedEntryRefutesASlowClockBeforeTheFirstElection` and `TestFindLastCommitTimeReadsEachKindOfWrite`.

**Cost.** One pass over the unapplied entries' envelopes at a start.

**Limits.** A node knows only the commits on its own disk. An append that follows a command of a move, a deletion or the archive in the same entry counts once it is applied.
