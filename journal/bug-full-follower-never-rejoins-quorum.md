# A full follower stayed out of the quorum when another node died

**Found by** a model that tested storage.

**Symptom.** Trims got `UNAVAILABLE`, although the full follower lacked only 1.6 KB. The trim that would free it needed it.

**Cause.** While a group has a quorum without a full follower, that follower gets snapshots instead of entries, from which it learns what to free. It copied
none, and nothing returned it to the entries.

**Fix.** When the quorum needs the follower, the leader resumes the replay if it is at most one segment, which a full disk has already allocated
(`ResumeFullFollowers`). If the leader no longer has the entries, the follower copies the snapshot if it fits into half of its free space. A follower that lacks
more than that still cannot join: it has no room for the log.

**Tests.** `TestFullFollowerRejoinsTheQuorumWhenAnotherNodeDies`, for both ways.

**Cost.** None.

**Attempts at the rest.** Resuming a replay of any length, and copying a snapshot of any size, were each tried. The trim ends as `TIMEOUT` with both: the follower acknowledges an entry only with all
earlier ones, and has no room for them. Acknowledging without the records would let it win an election with a log that lacks acknowledged appends. Freeing the records before the trim commits
would lose them at that follower if the trim is lost, and helps only if the trim frees more than the follower lacks. A fix needs a voter that stores no records and never leads, which was not built.

**Expected to fail.** `TestFullFollowerThatLacksMuchOfTheLogRejoinsTheQuorum`.
