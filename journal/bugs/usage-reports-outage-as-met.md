# The usage history reported an outage as `met`

**Found by** a model that used the product as a new user would.

**Symptom.** Two of three nodes were killed for 10 s, and an append waited for that long. Its tenant's row had a maximum of 0.7 ms, no refusal, and `met`.

**Cause.** The verdict had only the attempts that reached a leader. Without a leader the SDK sends nothing, and a killed node loses its last counts.
An append that ended as `TIMEOUT` after its proposal did not count as failed either.

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| Count `NOT_LEADER` as a failure | A planned transfer has those too, and an outage can have none |
| Followers record the time without a leader | No follower may be running, and a leader that cannot commit still sends heartbeats |
| A new leader records the time since the last commit | An idle group has no commits, and an outage would be missing until it has ended |
| **Leaders record when they can commit, and a query reports the rest** | Every loss of data makes the verdict worse, never better |

**Fix.** At each tick a leader covers its group for 600 ms, from its oldest uncommitted proposal or else from now. A pause of the process or of the commits thus ends the coverage
without any event. A leadership that ends withdraws the rest, unless it ends by a transfer with no proposal left. Any gap is `missed`.
So is one attempt that fails for a cause that cannot be the tenant's, and a move that refuses requests for over 600 ms. The work is for each tick and each refusal, and none for a stored append.

The coverage is a trailer of the block, which c141ecf does not read. Its leaders record none, so records name their group only from format version 4.

**Limits.** A killed leader's last 12 s count as unavailable, although its election takes under 1 s. A minute without any attempt has no row, but a summary includes it if it lies between two that have.
A tenant that moves is charged with the outages of both groups in that minute. Appends that a client could not send to any node are not measured.

**Tests.** `TestUsageReportsAnOutageWithoutARefusal`, `TestMinuteWithAnOutageMissesTheTarget`, `TestGapsBetweenLeadersAreOutages`, `TestDamageNeverHidesAnOutage`.

**Review by another model.** Four tenants with about 70 appends/s each read `met` with exact counts on three processes, without a fault, and across moves, `group add` and a graceful rolling restart. Not tried: saturation, or clock skew.
