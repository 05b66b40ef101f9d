# A leader that answered heartbeats was never replaced

**Found by** a model that tested consensus.

**Symptom.** A leader with a stalled fsync and a cut link to one follower stored nothing for as long as both faults lasted, beside two healthy nodes.

**Cause.** A node is slow only by comparison with two other voters that it hears. The quorum check counts heartbeat responses, and the connected
follower refused the other's pre-votes while it heard the leader. No rule looked at commits.

**Fix.** A leader that has had work and no commit for 2 s lists the group in its status (`node/stall.go`). A follower then campaigns, and grants
pre-votes, if the voters without the leader are a quorum that it hears and whose disks take under 500 ms. The former leader is excluded from load like a slow node.

| Option | Why not |
|---|---|
| The leader steps down | It cannot tell whether the voter that it does not hear is alive. With that voter dead, or both followers stalled, the group would also lose its reads |
| One healthy voter suffices for the verdict | The same, and a transfer cannot start if no follower receives entries, as with a wrong MTU |

**Tests.** `TestFollowersReplaceALeaderThatCannotCommit`, and `TestLeaderThatCannotCommitStaysIfTheOthersCouldNotEither` for the opposite case.

**Cost.** One optional field in the peer status. Appends in flight get an unknown outcome. If one entry takes over 2 s to reach both followers,
the leader is now replaced. Followers of an earlier release ignore the field.
