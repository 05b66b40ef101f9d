# One slow clock decided the time of two starting nodes

**Found by** a model that checked client histories. After a restart of two of three nodes, one of them 48 hours behind, an expired token worked again and a record was misdated.

**Cause.** The median of two clocks was the earlier one.

**Fix.** The later one is used if only the earlier is over 10 minutes before the last commit. The time stays unconfirmed, so no key expires by it.

**Test.** `TestLastCommitDecidesBetweenTheClocksOfTwoStartingNodes`.

**Cost.** If commits were dated ahead before the outage, a clock that is still ahead wins over a right one.

**Open.** A clock that is behind by less than the outage contradicts nothing, and the later clock is the riskier choice, because commit times cannot decrease.
The 10 minutes keep a delayed reading from looking like a slow clock. `TestOneOfTwoStartingNodesWhoseClockIsSlightlyBehindDoesNotDecideTheTime` is expected to fail.
