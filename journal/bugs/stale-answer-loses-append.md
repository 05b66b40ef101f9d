# One restored disk lost an acknowledged append

**Found by** a model that tested replication, with real processes.

**Symptom.** Leader L has a stalled disk and a slow link to G. F acknowledges append e, is restored from a copy, and gets G's answer before e reaches G.
L commits e with G and with F's lost acknowledgment, and crashes. F combines G's old answer with that of L's next boot, and elects L. The next append gets e's offset.

**Cause.** The restart rule assumed that no answer expires, because an entry that F has acknowledged is in the leader's log. But it can be in the leader's memory only.

**Fix.** Questions are numbered. An answer counts, also for lowering a floor, only if its question followed the first answer of every other required replica.
If L's boot survives until it answers, e is durable and in that answer. Otherwise that boot has committed all that it ever will, and G's next answer has e.

| Option | Verdict, by reasoning |
|---|---|
| Lower the leader's match index | A leader that is cut off from F never hears of its restart |
| Ask again without numbers | A delayed first answer looks like a second. This remains for a peer of format version 2, which echoes no number; refusing it would hang a rolling upgrade with reboots |
| Make such a peer echo a round by repeating a group ID | It would work, but is code only for old programs |

**Search.** Earlier random seeds never produced this schedule. A new fault, "restore with entries in flight", was run against the unfixed rule. It was written with the schedule known, and
was steered toward it twice, so it shows that the checkers detect the loss, not that they would have discovered it.

| Version of the fault | Seeds | Result |
|---|---|---|
| Stall and delay random nodes, restore one, then cut links and kill at random | From 3,000,001, for 7 min on 4 threads; not counted | Nothing |
| Stall a leader, delay its other links, then kill only it | 2,500 from 3,100,001, with 1,601 injections | Nothing. Probably G won the election |
| Kill each other node with probability 0.8 (kept) | 6,000 from 3,200,001, with 3,279 injections | Seed 3204711: `total-order`, 0.9 s after the restore |

That seed needs the engine of 77f9a9b at format version 3 with the kept fault. At one hit in 6,000 seeds, a run without a failure says little about this bug; the scripted test does.

**Runs after the fix,** with all faults, membership changes included. Each failure was a hang, and is fixed.

| Seeds | Commit | Failures |
|---|---|---|
| 3,000 from 2,448,001 | f640e4a | 2450083, [a learner beside a lost voter](old-disk-votes-beside-lost-voter.md); 2450846, [a removed node](removed-node-blocks-elections.md) |
| 10,000 from 2,451,001 | 0e9852a | 2453175, [a healed disk](healed-disk-disputed-again.md) |
| 5,000 from 2,461,001 | e5010d5 | None |

**Tests.** `TestOldDiskDoesNotCombineAnswersFromBeforeAndAfterACommit` (simulator; failed without the fix), `TestAnswerCountsOnlyIfItsQuestionFollowedTheFirstAnswerOfEveryOtherVoter`,
`TestFloorDoesNotFallToTheFirstAnswerOfANewVoter`, `TestAnswersWithoutNumbersClearAReplicaInTwoRounds`. The peers of the clearance fixture now answer every question instead of one.

**Cost.** A start without continuity takes one more tick (50 ms) and one more fsync of each peer. Two optional fields in peer messages.

**Closed.** The releases whose answers have no number [are refused](../supported-upgrades.md).
