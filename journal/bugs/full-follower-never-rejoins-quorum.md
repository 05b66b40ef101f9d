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

**A catch-up into the reserve** was built too: both limits were raised to three segments, so that the follower could use its general reserve. In the simulator, with segments of 1 MiB and no free space:

| Lag, MB | Trim without it | Trim with it |
|---|---|---|
| 0.6 | Succeeds | Succeeds |
| 1.2, 1.8 | `TIMEOUT` | Succeeds |
| 2.4, 3.0 | `TIMEOUT` | `TIMEOUT`, and the follower's WAL cannot flush 0.6 and 1.3 MB |
| 3.6, 7.2 | `TIMEOUT` | `TIMEOUT` |

It was dropped. It only doubles the bound, and a blocked WAL stops the follower in all of its groups. A limit of two segments would block it too once two groups lag, because each leader decides alone.

**Not built.** A snapshot that already has the uncommitted trim, whose installation would commit it. The leader can capture only its applied state.

**Expected to fail.** `TestFullFollowerThatLacksMuchOfTheLogRejoinsTheQuorum`.
