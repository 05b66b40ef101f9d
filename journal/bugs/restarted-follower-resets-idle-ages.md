# A restarted follower delayed retention in an idle group

**Found by** a model that read the code of keys and moves.

**Symptom.** After a follower restarted and became the leader, a record with a `retention_age` of 40 s was trimmed at 75 s.

**Cause.** An idle group commits its elapsed clock once a minute, and each replica has the rest only in memory.

**Fix.** A leader commits the clock within a second of admitting a follower's new boot.
A reviewer found the same delay after a pause, a partition or a node's addition, and added an entry for each follower that becomes live.

**Cost and limit.** One entry for each idle group and restart, catch-up or term. A node that is elected within that second still expires up to a minute late.

**Test.** `TestRestartedFollowerKeepsTheAgesOfAnIdleGroup` and `TestReconnectedFollowerKeepsTheAgesOfAnIdleGroup`.
