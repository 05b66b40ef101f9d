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

**Expected to fail.** `TestFullFollowerThatLacksMuchOfTheLogRejoinsTheQuorum`.
