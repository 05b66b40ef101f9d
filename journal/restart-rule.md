# The restart rule

## Problem

Partition C, snapshot B's block device, acknowledge appends on A and B, stop both, restore B, and start B and C. In cd4b575 they elect a leader without those appends.
[Copy detection](disk-identity.md) saw only changed inodes, and a majority of witnesses misses the one that knows. One `rollback` fault of `fairlog check` against cd4b575
gave 5,613 violations of the total order and 6,487 of key linearizability, and the cluster did not recover.

B and C cannot tell "B crashed" from "B was rolled back". So either something outside B's disk remembers, or A must be asked.

## Options

The rejected options fail on a schedule, not on a number. Those marked as mutants were run.

| Question | Rejected | Chosen |
|---|---|---|
| Who must answer | A majority (mutant below). Always everyone: a crash during a zone outage would stop the group | Everyone, unless a mark in tmpfs shows that the disk is current |
| Where the floor lives | On disk: a new record and checkpoint format, and a floor that turns out to be unreachable survives restarts | In memory. The mark does not cover the replica until it has caught up, so a restart asks again. The cost: a reboot, then a crash before the catch-up ends, needs all voters again |
| Ending the earlier boot's messages | Persisting "the newest boot": a rollback repeats boot numbers, so a delayed message can look newest | A boot is admitted only if it echoes the peer's current boot ID and the exact mark that the peer holds. A dead boot cannot |
| The leader's old acknowledgments | Raising the term at every reboot would cause an election in each of the node's groups | The leader resets its own progress for that follower. etcd raft's match index cannot be lowered, but it commits only entries within the floor |
| A witnessed rollback | Quarantine, as before: one returning node could then make a running majority set its data aside | The disk catches up in place. It is still quarantined beside a peer of the first release, which cannot answer |
| Replicas created after the start | Trusting them: an old disk creates a replica again under the same ID (mutant). Asking everyone: no drain or new group during an outage | One metadata sync gives the highest ID that can have existed. Higher ones are trusted |
| A new cluster | Asking everyone: two of three nodes could no longer start it | A first boot and a majority in term 1. A copy from before the first start broke that; [a fixed pair](rollback-review.md) replaced the majority |

## Wrong guesses

**Terms reveal divergence.** Not if the old disk votes a second time in the term that it forgot: both histories then have the same terms. A disk that is trusted without all answers
now skips 2^20 to 2^21 terms. And a restarted leader has no terms below its checkpoint, so it would have sent a snapshot, whose incremental copy mixes the two logs. Replicas now keep a term history.

**Stopping the diverged replica is enough.** Metadata spreads from any node with a higher version, so a returning minority could replace the majority's tenants. Metadata now has the term of its last command.

**A witnessed mark outside the history proves a fresh rollback.** In 6 of the first 1,000 seeds, B was restored and caught up, and later C was restored to a state that still held B's abandoned mark.
B then called itself old, and the two waited for each other. Persisting the last lost mark left 3 of 2,000 seeds. Now a testimony stops a replica beside a second failed disk only if it comes from a third
node: 0 of 4,000. A disk can still be disputed wrongly, and then `confirm-disk` needs `--accept-data-loss`.

**The floor is the highest log in any answer.** In one seed only a learner had an uncommitted entry, and no voter could ever reach it. Voters of the newest applied configuration now set the floor.
Such a voter may not know of its own promotion, so replicas below their floor still send the pre-votes from which it learns that.

**Random faults find losing schedules.** With the mark never advanced, 2 of 400 seeds failed. With a fifth of the runs limited to rollback faults, and prompt restarts, 5 did. Most clauses needed a script.

## Mutants

Each row removes one clause at 76ea10a. Seeds are 1000 to 1399; the unchanged code fails none. Where no seed fails and the test is a unit test, it shows that the clause
is enforced, and the schedule that needs it exists on paper only.

| Mutant | Failed seeds | A test that fails |
|---|---|---|
| The mark never advances | 5 | `TestOldDiskWaitsForTheOnlyCompleteReplica` |
| The mark covers replicas that wait | 9 | The same |
| One missing answer is tolerated | 62 | `TestNewestConfigurationDecidesWhoMustAnswer` |
| Votes for a log below the floor | 44 | `TestOldDiskSupportsNoLogBelowItsFloor` |
| Campaigns below the floor | 33 | The same |
| The mark covers a replica below its floor | 9 | The same |
| The term is not raised | 1 | `TestOldDiskDoesNotFollowAReplacedLeader` |
| A created replica is trusted | 0 | `TestReplicaThatAnOldDiskCreatesAgainWaitsToo` |
| A witness does not override the mark | 0 | `TestWitnessOverridesARestoredContinuityMark` |
| A lost voter must answer | 13, no progress | `TestOnlyARegisteredLossExcusesAVoter` |
| The leader keeps the earlier boot's progress | 2, no progress | `TestOldDiskCatchesUpWithAnIdleLeaderThatHoldsItsLostAcknowledgment` |
| The kernel's boot ID is ignored | 0 | Unit: `TestVerdictAfterARestart` |
| The vote of the highest term is not used up | 0 | Unit: `TestOldDiskDoesNotVoteTwiceInOneTerm` |
| Frames of an earlier boot are accepted | 0 | Unit: `TestMessagesPassOnlyBetweenAdmittedBoots` |
| Answers to an earlier boot count | 0 | Unit: `TestAnswerToAnEarlierBootIsIgnored` |
| Only the disk's own configuration is asked | 0 | Unit: `TestNewestConfigurationDecidesWhoMustAnswer` |
| The outgoing half, or a pending voter, is not asked | 0 | Unit: `TestVotersDuringAJointConfiguration` |
| A confirmed disk skips no terms | 0 | Unit: `TestConfirmedDiskNeedsAMajorityAndSkipsTheTermsOfALostHistory` |
| A heartbeat's term is not compared | 0 | Unit: `TestHeartbeatDoesNotCommitTheReplacedEntryOfAnOldDisk` |
| The leader, or the follower, compares no terms | 0 | Unit: `TestDivergedReplicaStopsAndIsNotCounted` |

## Real processes

`fairlog check` passed 90 s on 3 nodes and 120 s on 6, with 15 restored copies among reboots, kills, moves and transfers.

An idle node of 4 groups on tmpfs was ready 110 to 263 ms after a crash, and 159 to 246 ms after a reboot: three runs each, on a busy host.
A rolling upgrade from cd4b575 kept writing with one node down, after a restored copy beside old peers, and after the downgrade of one node.
