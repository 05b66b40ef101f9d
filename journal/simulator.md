# The simulator, and what it found

The engine's replication, snapshots, membership and moves had almost no tests. Their bugs need several faults within milliseconds,
which real processes rarely produce and never repeat. [docs/testing.md](../docs/testing.md) describes the result.

## Design

- **Jobs are coroutines.** The plan was to run a job's work atomically at a later time. But its duration depends on whether it
  syncs, which is unknown until it has run, and a stalled fsync must leave written data unsynced. With `iter.Pull`, a job yields in
  each file operation, so the storage code runs unchanged and its jobs interleave.
- **The model comes from what replicas apply,** through `node.Observer`, which costs production one nil check per entry and append.
  A history of client answers alone would lose trimmed appends, and would need a search for a linearization. With the model, each
  answer is checked at once, and a failure stops at its cause.
- **Each seed enables a random subset of faults and requests,** so that some seeds are dominated by rare ones.
- **Cost.** The first 1,000 seeds took 27.7 s on 4 cores. With longer runs and more faults, 8,000 took 174.5 s on 8 cores of a busy
  host. In a profile, allocation took 28% of the time.

## Bugs

Seed numbers belong to the code of their time. `regressions_test.go` has scripts for 1, 2, 4, 6, 8, 10, 12 to 15, 18, 19 and 21; each failed without its fix.

| # | Found by | Symptom | Cause | Fix |
|---|---|---|---|---|
| 1 | Seeds 22, 66 | A group never has a leader again | A snapshot waited until no upload was staged. The abort could not commit without the follower that needed the snapshot | Snapshots copy staged chunks. Uploads are no longer held or aborted for one |
| 2 | Seeds 15, 44, 69 | `KEY_FENCED` for a stored key | A `ResolveKey` displaced a waiting attempt with that answer, before any confirmation, on a replaced leader | The attempt gets a retryable `UNAVAILABLE` |
| 3 | Seed 27 | A replica stays unconfirmed | It waited for the outgoing voters of an old joint configuration | Replaced by the fix of 9 |
| 4 | Seeds 443, 882 | The whole cluster stays down after a power loss | Replicas were created for a metadata version that was not saved. The metadata replicas then waited for a version that only they could commit | The metadata is saved first |
| 5 | Seeds 349, 516 | A follower lags forever, and the leader checkpoints in a loop | After a full disk it awaited a snapshot, which was never offered because it had all of it | It resumes with entries |
| 6 | Seeds 994, 1205, 1358 | A group never has a leader again after a second, later disk loss | A change was reported as settled when only the leader knew that it had committed. The others restarted in the joint configuration | One more entry commits first, which stores the commit index |
| 7 | A script | A node that missed two minutes of writes is ready | A heartbeat's commit index is capped at the follower's log | Heartbeats also carry the leader's commit index |
| 8 | Seed 2634 | A removed leader with a stalled disk keeps its group | The handoff did not count a draining voter toward the successor's quorum | It counts every healthy voter |
| 9 | Seed 4301 | As 3 | The metadata was as old as the configuration, so no voter looked gone | A majority of the desired replicas also suffices. Raft messages pass only between nodes that have confirmed each other |
| 10 | Seed 10526 | **Acknowledged appends are lost** | A leader's own fsync counts toward a commit before any peer has a mark of it. A file-level copy from 60 ms earlier passed every witness, and elected the stale replica | A copy stays out of elections until it has caught up |
| 11 | Reading | Marks grow without bound in a stalled WAL | They ignored the backlog limit | They respect it |
| 12 | Seeds 12168, 17154 | A group stops while its leader's disk is stalled and a follower needs a snapshot | The snapshot needs a checkpoint on that disk. The handoff required a current quorum, and the transfer a drained log | Such a follower counts toward the quorum, and a transfer waits only half its timeout for commits |
| 13 | Seed 1567 | A trimmed key expires early | A fence set the batch's commit time, a transfer held the batch for 700 ms, and later appends got that time. The clocks jumped a day meanwhile | A fence does not set the time of later commands |
| 14 | Reading, as a wrong guess at 13 | **A retry is stored twice** | The key horizon of an idle, fully trimmed log was 10 minutes above its last commit time. A leader whose clock was over a day behind stored keys below it | The horizon is at most the next possible commit time |
| 15 | Seed 22900 | As 12, if the disk stalls before the leader's first commit | The handoff belongs to a leadership, which starts after that commit | After 1 s the leader tells a follower that has its whole log to campaign |
| 16 | Seed 102412 | **A replica loses entries that it has acknowledged,** or quarantines itself | A power loss cut short a checkpoint's rewrite of unapplied entries, so the first lay after the second in the WAL. The next checkpoint replayed from the first | A replica that has replayed a rewrite repeats it. The test is in `internal/replica` |
| 17 | Reading | After the deletion of a moving tenant, the target's nodes reclaim no WAL until the next election | The move dropped its remaining steps, and left the chunks of a large append staged | The dropped publish step aborts the upload. The test is in `copy_test.go` |
| 18 | Seed 300269 | As 12, if reads stall too and the follower needs entries that are only on that disk | The handoff counted a follower that waits for a snapshot, but not one that waits for a disk read | Both count toward the quorum |
| 19 | Seeds 702152, 709940 | As 18, if the current follower is on a draining node | A replica that is being removed was never a successor | It is one after a stall of 1 s |
| 20 | Seed 734320 | A group never has a leader again after one disk loss during a membership change | The replica with the newest log had not applied its promotion, so it refused every candidate and never campaigned | A pre-vote carries the commit index and its term. The test is in `internal/replica` |
| 21 | Seed 746400 | **An acknowledged append is lost** | As 10, with a block-level copy, while both other replicas were up | Any restarted leader stays out of elections for up to 2 s if both others answer |
| 22 | Seed 749783 | A damaged append stays unreadable after its valid copy has returned | The repair's retry delay had reached 8 s | At most 2 s |

Bug 10 appeared once in about 25,000 runs, so more of that rarity are likely. Rollbacks now often isolate a replica first.
Other fixes for 10 were considered. Waiting for a peer to persist the leader's mark adds a round trip and an fsync to each commit.
Quarantining every copy makes it impossible to move a whole cluster to new volumes. A block-level copy cannot be recognized, so the fix of 21
only narrows this window, as the guarantees state. Abstaining without a time limit would stop a group after any restart whenever the other two cannot elect.
Bugs 19 to 22 were in 513680c too, whose 10,000 seeds had passed. Five failures in 50,000 seeds suggest that more remain.

Bug 6 was suspected from reading, but 3,500 seeds did not show it. It appeared in 3 of 1,500 after a fault was added that wipes a second disk
as soon as the first is reported as replaced.

## Failures of the simulator itself

| Failure | Cause | Change |
|---|---|---|
| `durability`, seed 3021 | A backup makes unsynced bytes durable, and the check did not know | It counts them |
| `recovery`, seeds 1813, 1971, 2036, 746 | A boot on a full disk without the reserve files: the first boot, or one after the reserve was spent | A named `ENOSPC` is accepted then. The restart reserve is now recreated when space returns, and the check accepts the error only if both files are missing |
| `recovery`, seed 4184 | A power loss restored removed files beyond the disk's capacity | The capacity follows |
| `progress`, seeds 809, 1433 | A dead node cannot be removed while its zone has no eligible node | The operator adds one, as the refusal says |
| `raft`, seed 720182 | A restored backup erased a candidacy whose requests had all been dropped | The check forgets such a candidacy |
| Capacity fell from 76 to 72 MiB in 3 s after 1,000 leader changes | Four imports end together, so the count moves in steps of over 5% | It measures 20 s, with the same limit. Timing 72 imports was tried first, and missed real losses at other seeds |
| p99 of 26 to 43 ms in two scripts | Their disks had 30 MB/s, which is below the pacer's floors. A lower `point_capacity` does not help | 100 MB/s, the smallest disk of the workloads. The worst p99 of a second was then 13.8 ms, during a catch-up |
| Capacity fell from 75.5 to 58.7 MB in 3 s after 1,000 leader changes | Not a leak: a compaction of 8.8 MB ran for 1 s on the leader's 40 MB/s disk | That script does not compact. Both measurements are 75.5 MB |

## Runs

| Commit | Seeds | Result |
|---|---|---|
| `e00fe68` | 1 to 10,000 | All pass |
| `79e8a58` | 10,001 to 20,000 | Two fail, with bug 12. Both pass with only its fix added |
| `07ea0be` | 10,001 to 20,000 | All pass, in 257 s on 8 cores of a busy host |
| `07bb606` | 1 to 2,100 | One fails, with bug 13 |
| `91acefb` | 20,001 to 23,500 | One fails, with bug 15 |
| `7803a1e` | 30,001 to 33,500 | All pass |
| `9fa1c5a` | 100,001 to 110,000 | One fails, with bug 16 |
| `a975824` | 100,001 to 110,000 | All pass |
| `1107e34` | 700,001 to 710,000 | Two fail, with bug 19 |
| `d2434dd` | 710,001 to 730,000 | One fails, from the check itself |
| `6b03095` | 730,001 to 740,000 | One fails, with bug 20 |
| `0dc961a` | 740,001 to 750,000 | Two fail, with bugs 21 and 22 |
| `32f49bb` | 750,001 to 780,000 | All pass |
| `71f0a7f` | 780,001 to 790,000 | All pass |
| `fc9ed1f` | 790,001 to 800,000 | All pass |
