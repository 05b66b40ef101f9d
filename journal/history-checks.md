# History checks on real processes

## Problem

The simulator does not run the SDK, the server, sockets or process startup, and it shares assumptions with the engine. `fairlog check`
was written independently of the product, from the list of promises, and uses only the public APIs.

## Design

Trimmed records cannot be read back, and a final read says nothing about what clients saw earlier. So the checker has no reference
log. It merges every statement about a key's position (acknowledgments, conflicts, lookups, reads, tails), and requires that they agree and
tile the offsets from 0. Keys and payloads are numbers from which the bytes derive, so each byte read is compared and the history stays small.

Porcupine checks two models: one per key (stored payload and fence token), and one per log in windows of 200 appends.

| Log model | Result |
|---|---|
| The state is the end offset | Fine with 32 clients. With 200 (seed 42), at least 10 windows hit the 5 s limit, because the search tries subsets of concurrent reads |
| The state is a position in the order that the offsets fix (kept) | The same 679,224 operations are parsed and checked in 8.5 s. A test compares both models on 5,000 random histories |

## Can it fail?

A unit test alters a valid history in 47 ways. In addition, seven bugs were put into the server, one at a time (15 s, seed 1).

| Bug | Faults | Violations |
|---|---|---|
| Read without the barrier | `isolate`, `pause` | 1 `log-linearizability` |
| No key check after a failover | `kill` | 527 `idempotency`, and others |
| An old fence token is accepted | `kill` | 35 `key-linearizability` |
| A missing `after_key` is ignored | `kill` | 328 `issue-order` |
| A copied directory votes without all its witnesses | `restore` | 685 `key-linearizability`, and others |
| Refusal after the proposal | `pause`, `isolate`, `fsync-stall`, `cut-link` | **None** |
| | `isolate-before-commit` | 7 `refusal`, and others |
| Acknowledgment before the fsync, witness off | `kill-all`, `fsync-stall` | **None** |
| | `stall-and-kill-all` | 300 `key-linearizability`, and others |

The wrong guess was that random kills and partitions would hit the window between a proposal and its fsync. On tmpfs they did not. The
two faults that hold that window open were added for this reason. The stale read was seen only once, so that check has little margin in a short run.

## Runs

All on one shared 32-core host, on tmpfs, with authentication, at commits from 8ae8c7a to 7274a80. None used a real disk; [scale.md](scale.md#history-checks) has the runs on separate machines.
The 33 runs that started their own cluster recorded 7,849,962 operations, with 1,107,913 acknowledged appends. None showed a lost, duplicated
or reordered append, or a stale read. The four runs of finding 2 ended before the replica comparison.

| Faults | Seeds | Result |
|---|---|---|
| None, 5 s | 1 | Passed |
| All, 3 nodes, 60 or 90 s | 1, 2, 4, 6, 7, 8 (TLS), 9, 10, 41 (race detector), 51 | 10 failed (finding 2), and passed after the fix |
| All, 3 nodes, 90 s | 61 | A checker bug: a node exited on its fsync error before it answered `SetFaults`, so the fault was injected twice, and the second exit counted as a crash. Passed after the fix |
| All, 6 or 9 nodes, 60 or 90 s | 3, 5, 16, 52 (TLS) | Passed |
| All, 200 clients, 30 s | 42 | The search timed out. The saved history passes with the new model |
| File damage, moves and transfers, 60 s | 11 to 15 | Passed. 12 showed finding 1, and not after the fix |
| Membership, wipes and restores, 90 s | 21 to 24 | 21 to 23 failed (finding 2), then 23 (finding 3). All passed after the fixes |

With `--endpoints` against `fairlog dev`, a script wiped one node, killed another, and killed all three across the end of the load. That passed too.

## Findings

1. **A group stayed unavailable for 9.6 s after all nodes were back.** No check failed; it showed as a gap between acknowledgments. A follower
   had begun to copy a snapshot from a node that then stopped. The fetch waited for its 10 s timeout, and the follower, which the quorum needed,
   ignored the next leader's snapshot meanwhile. The first guess, a stuck tenant move, was wrong. A copy's call now ends when its source restarts or is
   silent for 1 s (524918c). A message lost between two live nodes still costs 10 s.
2. **An SDK client that only made administration calls never discovered nodes.** It failed once its three endpoints had been replaced. Those calls
   now refresh the node list, at most once a second.
3. **A forwarded `Tail` ended a tenant with `UNAVAILABLE`** if the node did not know the tenant and the metadata group had no leader. The SDK retries that, but
   the API tells other clients that it is final. The stream now waits for the metadata, and serves its other tenants meanwhile.
4. **A forwarded `ResolveKey` could report a refusal while its first fence could still commit.** Found by reading the server, not by a run.
   It now stays `UNKNOWN` (467e019).
5. **Open: index damage on one node and a lost disk on another stop the cluster for good.** The checker damages one node until that is rebuilt, as the guarantee
   assumes. With that rule removed (`flip-bits`, seed 31, aceac2a), a flipped bit in node 3's key index went unnoticed for 5 s. Node 1 was then quarantined, its
   refill read that block, and node 3 was quarantined too. Node 2 had no quorum. Scrubbing shortens the window, but no command recovers from one replica.

## Fsync from outside

Three nodes of `fairlog dev` ran under a seccomp wrapper that delays `fsync` and `fdatasync` by 150 ms. Three sequential HTTP clients, one per node, appended for 4 s
per row, from 12 ms after the delay was set. No append failed. The host's load average was about 60.

| Delayed | Appends | Minimum (ms) | Maximum (ms) |
|---|---|---|---|
| None | 1,669 | 0.83 | 31.64 |
| The leader, which handed off | 1,705 | 1.10 | 14.50 |
| One follower | 1,833 | 0.78 | 12.64 |
| The other follower | 1,788 | 1.05 | 13.04 |
| The leader and one follower | 49 | 153.21 | 308.17 |
| The leader and the other follower | 48 | 156.99 | 310.96 |
| Both followers | 51 | 158.19 | 313.30 |

## Review of changed fault tests

Each was judged by someone who had not written it. The latency, `ENOSPC` and link scripts changed before their first commit, so the earlier form was reconstructed.

| Change | Verdict | Evidence and action |
|---|---|---|
| The log model lost its search timeout (c494542) | As strict | The offsets fix the order of appends, and reads of one end offset fit real time in the order of their starts if in any. The search is now exact, and a test compares it with the unrestricted one |
| `failFsync` ignored the result of `SetFaults` (df4748c) | The old test was wrong, and the new one weaker | The fault could be skipped silently. The node must now accept it or exit (e88e25b) |
| Latency scripts moved from 30 to 100 MB/s | **Weaker: it hid a limit** | At 30 MB/s the p99 is 27 and 28 ms beside a flood, and 39 ms in a catch-up. With a `point_capacity` of 8 MB/s it is still 28 and 39 ms. At 60 MB/s the worst is 19.96 ms, and at 100 MB/s 14.6 ms with the disk 77% busy with imports and the flood. The guarantees now state the limit, which is not fixed. The stalled-follower script passes at 30 MB/s and runs at both |
| The capacity script excludes compaction (8a08537) | The old test was wrong | Only one of its two measurements could share the disk with a compaction. The 95% bound and the zero-credit check are unchanged. At 9d28590 it passes with compaction too, at 79.7 MB before and after |
| A boot may fail with `ENOSPC` | Partly hid a bug | A first boot on a full disk cannot succeed. But a spent restart reserve was recreated only at the next boot, and the check excused a boot that lacked either reserve file. Both are fixed (bf0d36d) |
| The link script counts bytes sent | The old measure was wrong, and the new one weaker | Of 26.5 MB sent, only 13.6 MB belong to published appends. It accepted any stored amount, and now requires 10 MB too |
| A flipped append is repaired, not quarantined (07fb5f9) | Right for the new behavior, but weaker in three tests | The script now requires one repair, `ErrDamaged` is accepted only for a WAL segment, and a damaged read must return the valid prefix or that error (07bb606). The deleted compaction test has a successor |

A WAL that finished overlapping flushes out of order failed 12 of the 60 fixed seeds, but no test of its own package. It has one now.

Four scripts depend on the simulator's random sequence. Two more file operations at boot failed them without a product bug: a follower freed a
segment before the expected `DISK_FULL`, a leader lost its quorum check after `moveLeader`, a compaction had not run in 3 s, and the capacity, which is measured
in steps of 4 MiB or 5.3%, fell by one step. They are unchanged.

## Repeat on the first release

`fairlog check --duration 90s`, with all faults, three nodes, authentication and tmpfs, ran beside the simulator on a busy host.

| Commit | Seed | Operations | Acknowledged appends | Result |
|---|---|---|---|---|
| 9fa1c5a | 7101 | 681,699 | 87,011 | Passed |
| 9fa1c5a | 7102 | 389,100 | 48,955 | Passed |
| 9fa1c5a | 7103 | 380,791 | 41,955 | Passed |
| a975824 | 7104 | 379,442 | 45,531 | Passed |
| a975824 | 7105 | 398,892 | 46,301 | Passed |
| a975824 | 7106 | 596,310 | 68,964 | Passed |

Of the simulator's new seeds 100,001 to 110,000, 102412 failed at 9fa1c5a: a replica lost entries after two crashes around a checkpoint
([bug 16](simulator.md#bugs)). a975824 fixes that, and all 10,000 pass on it, in 431 s on 8 cores.

The review ran 19,100 distinct seeds, and three of them found a bug that earlier runs had missed, so more of that rarity are likely.

## Repeat after the performance work

All at 04f4a92, with authentication, on virtual machines with their own disks. No run showed a violation, and no product code changed as a result.

| Run | Seed | Operations | Acknowledged appends |
|---|---|---|---|
| `fairlog check --duration 90s`, all faults, three nodes on one 8-core machine | 8101 | 528,932 | 66,727 |
| | 8102 | 548,745 | 63,559 |
| | 8103 | 509,540 | 64,224 |

The simulator's new seeds 200,001 to 210,000 passed, in 111 s on 16 cores.

### Separate machines

Six 4-core machines in three zones, with 16 groups and a `--scrub-period` of 60 s. Three programs ran together: `fairlog check --endpoints`, a verifying bench
with 20,000 payments/s and 4 MB/s of imports, and the cold-read check below. Each run ended by comparing all replicas.

| Run | Faults | Operations checked | Bench: acknowledged; unknown, all resolved | Longest outage |
|---|---|---|---|---|
| 480 s | Power loss on one node, one zone and all nodes. One zone partitioned for 7 s; a zone that cannot send, and one that cannot receive, for 10 s each; all zones partitioned for 4 s. Power loss on all nodes, with one zone back 12 s after the others. All within 140 s | 1,795,043 | 9,421,099; 83,789 | 5.6 s, at the partition of all zones |
| 240 s | 40 ms of delay on one node, which handed off two leaderships within 3 s. One machine destroyed, and replaced by an empty one after a minute. Power loss on all nodes while it copied four snapshots | 933,173 | 4,780,607; 14,736 | 1.9 s |
| Upgrade, 200 s | 65f19e3 to 04f4a92, one node at a time, with the bench of 65f19e3. One node was wiped and refilled as the new version, from both versions, and one as the old version, from the new | 894,741 | 4,000,749; 0, and no refusal | 144 ms |

These runs say nothing about guarantee 8: the payments' p99 was about 20 ms or more without a fault.

### Read-ahead, interleaved copies and stepwise removal

The load of `fairlog check` reads at most 64 KiB at a time, and read-ahead starts at 256 KiB. So a separate program, which is not in the repository, paged through
logs that the bench's expiring traffic had forced into compacted files. It used page sizes from 1 byte to 4 MiB, offsets inside appends, and `Tail`, while it trimmed
and moved the tenants, and deleted and recreated them under the same names. It compared every byte, and each page's bounds with the acknowledged appends and trims.

| Beside | Pages | GB | Trims | Moves | Deletions |
|---|---|---|---|---|---|
| The three runs above | 61,021 | 55.0 | 1,506 | 80 | 31 |
| Three nodes of 65f19e3, killed together and restarted as 04f4a92 with the race detector | 10,094 | 9.5 | 270 | 18 | 5 |

The old directories held WAL segments, key runs, indexes and compacted files. None was quarantined, no race was reported, and a coverage profile shows that every function of
the read-ahead and the removal ran.

A random seed's logs and segments are small beside the new step sizes. So seeds 210,001 to 220,000 ran on a build with prefetches of 1,500 bytes, removal steps of 4 KiB,
interleaved fetches of 2 logs and 20,000 bytes, copy steps of 4 KiB, batches of 3 appends and earlier compaction. All passed, and every function of those paths ran.

No other handle is in use when a file is truncated. Reads, prefetches, the scrub, exports and compactions hold a reference to their tables or runs, and a freed WAL segment
becomes a spare only after its readers have ended. A patch file has no reference count, but it is removed only once its append is trimmed, and its content is verified.

### Changed tests

| Change | Verdict | Evidence |
|---|---|---|
| An empty reserve file counts as no reserve (917c084) | The old check was wrong | In seed 2309 of 35d8bae, a boot on a full disk spent the last reserve, and the power failed while it created the file again. The next boot had no free byte and a reserve of 0 bytes. A build that never allocates the restart reserve still fails two storage tests. A new test requires that a boot allocates an empty one |
| `TestMergeIsPaced` waits twice as long | As strict | The minimum rate was halved, and both bounds keep their ratio to it. The rate per `Put` and its rise with the run count have no test |
| The slow-link script in `balance_test.go` (48f737f) | A harder fault, sampled less often | It adds delays on a healthy link, and lasts 23 s instead of 20. It samples every 2.3 s instead of every second, so it could miss a return that ends at the earliest, after 1.5 s |
| `TestDelayThatThrottlingDoesNotCureKeepsThroughput`: 20 ms became 500 ms (7ad0c9e) | **Weaker than its first form**, which this code does not meet | The latency is 288 ms, and 2.3 s without the floor that follows the usual rate. Three slow replicas are outside guarantee 8. It passes without the standing-queue allowance, so it does not test that |
| The read-ahead model test has 150 reads instead of 300 (3ef9280) | The same comparison on half the reads | |
| `simulateBalancing` applies a whole plan in each round | As strict | Its limits are unchanged |

## Repeat after the third tuning pass

All at 8a973ee, with authentication, on virtual machines. No run violated guarantees 1 to 7 or 9. [Guarantee 8 was missed](#latency-and-memory) in one case.
The simulator's new seeds 500,001 to 510,000 passed, in 116 s on 8 cores.

| `fairlog check` on one host, 80 or 90 s | Seed | Operations | Acknowledged appends |
|---|---|---|---|
| All faults, 3 nodes | 9101 | 586,743 | 72,739 |
| | 180303599 | 246,890 | 28,612 |
| All faults, 6 nodes, TLS | 9102 | 616,523 | 84,659 |
| Full and stalled disks, kills, restarts, wipes, restores and moves | 9103 | 616,953 | 71,621 |
| All faults, 128 clients | 9104 | 1,797,132 | 233,268 |

Six 2-core machines in three zones then ran with TLS on every connection, under `fairlog check --endpoints` and a verifying bench of 3,500 appends/s.
During the last three runs, a script made 291 tenant moves and 159 deletions.

| Faults | Operations checked | Bench: acknowledged; unknown, all resolved | Longest outage |
|---|---|---|---|
| A rolling downgrade to 5081058 and an upgrade. An earlier upgrade, with only the bench of 5081058, also failed no append | 228,303 | 265,386; 0 | 108 ms |
| Kills, a pause, partitions of one and all zones, three one-way partitions, packet loss, a disk of 20 IOPS. Power loss on one node, and twice on all, once with a zone's disks stalled | 402,223 | 661,583; 7,016 | 7.3 s |
| Full filesystems in one zone and then two, with kills and a power loss. A wipe with a power loss during the refill, a restored copy, and both nodes of a zone on empty directories | 539,618 | 619,786; 2,230 | 4.1 s |
| Twice, two nodes of the same groups on empty directories for 10 to 12 s, and then on their previous ones. A drain during a kill and a power loss | 388,190 | 541,584; 2,399 | 13.3 s |

In the last run, the second registration of the first pair was refused, as intended. The second pair held the metadata group's quorum, so neither registered.

The recorder can fail. A server that ignores `after_key` gave 856 `issue-order` violations, one without the read barrier 3 `log-linearizability`, and one whose
JSON reads repeat the first append's fields 2,028 `atomicity`. In that last run, a restart also found its port in use, which lay in the machine's ephemeral range, and was reported as `recovery`.

### The SDK's inboxes

A program that is not in the repository called `AppendAsync` from four goroutines per client, with cancellations, short timeouts, small buffers and a `Close` under load, and then compared
each outcome with the logs. Of its 13.1 million appends on 594 clients, 10.4 million ran beside the last three runs above, and 1.5 million of those with the race detector. Each had one callback and
a true outcome, and no goroutine remained. When it was changed to count unknown outcomes as refusals, it reported 2,568 violations.

A cancellation took up to 75 ms on the 8-core host, and up to 235 ms (362 ms with the race detector) on the 4-core machine that also ran the other generators. The SDK documents 100 ms.

### Latency and memory

Three nodes with modelled disks (1 ms, 100 MB/s), 2,000 payments/s, four imports, and one impaired disk, a leader's, for 15 of 30 s. Times are the payments' p99 in ms.

| Other load | Disk fault | Overall | Worst tenant | Worst second |
|---|---|---|---|---|
| 8 floods | 150 ms fsyncs; a stall | 8.7; 9.7 | 9.3; 10.3 | |
| 8 floods, 150 s | A stall of 120 s | 11.1 | 11.9 | 15, after the warmup |
| 300 closed loops of 2 × 4 KiB, which start together before the fault | 150 ms fsyncs; 10 MB/s | **24.2; 24.4** | **33.0; 30.0** | 41; 40 |
| The same, which start during the fault, three runs | 150 ms fsyncs | 13.2 to 13.8 | **20.1 to 24.4** | 34 to 45 |
| The same on 5081058, alternately | 150 ms fsyncs | 13.8 to 16.6 | **21.4 to 23.6** | 32 to 44 |
| 400 closed loops of 4 × 1 KiB, which start during the fault, two runs | 150 ms fsyncs | 15.6, 16.3 | **20.6**, 19.3 | 29, 30 |

**Open: the second in which hundreds of closed loops start misses guarantee 8.** Every other second was at or under 17 ms. The probable cause, without a trace, is that each tenant's first writes fit its
burst and bypass the windows: 2.5 MB take 25 ms on these disks. During the stall of 120 s, the nodes' memory stopped growing at 309 to 366 MiB, and peaked at 417 MiB in the catch-up.

### Changed tests

| Change | Verdict | Evidence |
|---|---|---|
| `TestDelayAtTheUsualLoadThrottlesNobody` | Restores the strict case | At 9.5 ms it requires 20 ms, and gets 19.4. At the first form's 10 ms it requires 21 ms, not 20, and gets 20.6, of which two flushes take 20. Without the new allowance it fails, with 220 and 288 ms. No admission test fails if the allowance ignores `isLoadUsual` |
| `TestDelayThatThrottlingDoesNotCureKeepsThroughput` has a stall | As strict | The same limit under a harder fault: 429 ms, and 2.3 s without `displacedBytes` |
| The new tests of the floor, the headroom, the neighbor's rate and the ordered chain | Can fail | Each fails with its mechanism disabled |
| `TestRemoveFileFreesBlocksInPacedSteps` waits 210 ms instead of 60 | **Weaker** | Nothing is paced 100 ms after the last flush, so a step cost of 64 MiB passes. The old form failed at 2.5 times its cost. With a `RecordFlush` every 10 ms, it passes at 512 KiB and fails at 1 MiB |

Not covered: guarantee 8 on separate machines, whose p99 was over 20 ms without a fault; real unreadable sectors; clock skew on real processes; and faults longer than two minutes.

## Repeat at 513680c

With authentication, on 8-core virtual machines. No run violated guarantees 1 to 7 or 9. The simulator's new seeds 600,001 to 610,000 passed, in 219 s.

| `fairlog check`, 80 or 85 s | Seed | Operations | Acknowledged appends |
|---|---|---|---|
| All faults, 3 nodes on one host | 9201 | 548,053 | 60,516 |
| All faults, 6 nodes on one host, TLS | 9202 | 476,584 | 57,558 |
| Three machines: a kill of each, partitions of one and of all, and two power losses on all, 0.5 s apart from node to node, each with one node back 6 to 8 s late | 9203 | 455,660 | 53,873 |

**Guarantee 8 was missed on these machines.** Each workload ran once on each of three, with its three nodes and the generator on the same 8 cores, and `--data-dir /dev/shm`.
All 12 verifications passed. Times are the payments' p99 in ms.

| Workload | Overall | Worst tenant | Worst window | Generator's lag, p99 | Failed keys |
|---|---|---|---|---|---|
| `demo` | 4.9, 5.6, 4.2 | 6.7, 6.5, 6.1 | 5.7, 6.6, 5.4 | 1.9, 1.9, 1.8 | It has none |
| `distant-zones` | **20.9, 21.4, 21.9** | **23.0, 25.0, 25.0** | **22.0, 23.4, 22.9** | 2.2, 2.1, 2.9 | `p99` in all; `min_goodput` of the imports in the first and third (27.2 and 22.8 MB/s), and of the flood in the third (40,880/s) |
| `hostile-clients` | **230.4, 45.1, 209.9** | **368.6, 122.4, 411.6** | **354.3, 98.3, 411.6** | 229, 4.7, 232 | `p99` and `worst_window_p99` in all; `min_goodput` of the flood in the first and third (21,378 and 26,216/s) |
| `record-sizes` | 14.8, 14.2, 14.3 | 17.8, **36.9, 99.3** | 17.3, **29.2, 112.6** | 2.7, 2.1, 2.0 | None |

The causes were not established, and no earlier commit ran on these machines, so a regression is not excluded. The generator's lag points to a lack of CPU in two runs of `hostile-clients`, but not in the second,
which had single seconds of 61 to 181 ms during the open-loop flood. `record-sizes` had three single seconds of 107 to 148 ms, two of them without a fault. The third run of `distant-zones` had 6% steal time.

| Changed test | Verdict | Evidence |
|---|---|---|
| `TestRemoveFileFreesBlocksInPacedSteps` | As strict as at 5081058 for a cost that is too high | It fails at twice the step's cost; the old form passed at twice and failed at 2.5 times. Both pass at 128 KiB and fail at 64 KiB, so a return to the old cost passes |
| `TestHeadroomFollowsStallRate` | Can fail, but **no longer tests that a long stall counts once** | It fails without the mean, the decay or the maximum, and with a `stallFactor` of 3 or 12. It passes with a `stallGapTime` of 0, because "always slow" now expects 0 after the decay. It also passes without `stallDelay`, and without the limit on a sample of the mean |

## Repeats at 1107e34 and 6b03095

With authentication, on one host. No run gave a wrong answer or lost an acknowledged append, but **three seeds made no progress, and one of them is open.** Guarantee 8 was not checked. e8d4198 adds only renames and removals, outside the engine.

| Commit | Run | Result |
|---|---|---|
| 1107e34 | Seeds 700,001 to 710,000, with only 9 abandoned replays | **702152 and 709940 fail `progress`**, a defect that 513680c has too: a leader with a stalled disk never handed off to a draining node. Fixed in d2434dd |
| 1107e34 | `fairlog check`, all faults, 3 nodes, seed 9301 | Passed, 88,307 acknowledged appends |
| 1107e34 | Four `fairlog bench` workloads with 2 s retention: stalls, kills, a pause, partitions, a wipe during the refill, a permanent 150 ms disk, 6 nodes with TLS | 1,730,010 appends and 90,924 reads verified, with 55 abandoned replays |
| 6b03095 | Seeds 730,001 to 740,000 | **734320 fails `progress`**, as it does on 513680c |
| 6b03095 | `fairlog check`, all faults, 90 s: 3 nodes, seed 9401; 6 nodes with TLS, seed 9402 | Passed, 68,102 and 64,465 acknowledged appends, duplicates excluded |
| e8d4198 | The same, seeds 9403 and 9404 | Passed, 81,665 and 91,846 |

**Open: one lost disk during a membership change can leave a group without a leader permanently** (`go run ./internal/sim/simulate -first-seed 734320 -trace`). Node 4 replaces node 1 in the metadata group.
Node 3 commits the joint configuration at index 8, appends index 9 in term 2, and is killed before another node learns of the commit. Node 2 wins term 3, replicates its own index 9 to node 4 only, and loses its disk.
Node 3 now needs the vote of node 4, whose log is newer. Node 4 has applied index 7, so it is still a learner and never campaigns. Node 1's log ends at index 7.

| Change | Verdict | Evidence |
|---|---|---|
| The `raft` check forgets a dropped candidacy after a restore | The old check was wrong | In seed 720182 on d2434dd, the backup predates the candidacy, both `MsgVote` were dropped, and no peer received a later mark. No disk or peer had a record of the term |
| The same | **Slightly weaker than necessary** | It also forgets a candidacy that predates the backup (once in 3,000 seeds), or after which a peer received a mark. A variant that keeps both passes 720182 and seeds 730,001 to 733,000. "Send `MsgVote` early" fails the same 46 of seeds 1 to 600 with the old check and the new one |
| The three tests of d2434dd | Can fail | They fail without the handoff to a draining node, with a `stallFactor` of 0, with `flushTime` as `serviceTime`, and without the `IsReplayAbandoned` condition |

At 1107e34, tests detected 17 of 22 mutations. Two of the other five still have no test: the removal of `start < class.timerEnd`, and of the `needsCatchUpForQuorum` guards.
`endFaults` does not repair a retired machine's disk, which is the stricter form.

### Repeat at 0dc961a

With authentication, on one 32-core host. The deadlock above is fixed, and 734320 passes. **Two new seeds fail, and one of them loses an acknowledged append.** Both fail identically on 513680c. Guarantee 8 was not checked.

| Run | Result |
|---|---|
| Seeds 740,001 to 750,000 | **746400 fails `total-order`, and 749783 fails `durability`** |
| `fairlog check`, all faults, 90 s, 3 nodes, seed 9501 | Passed: 454,934 operations, 53,626 acknowledged appends, duplicates excluded |
| The same, 6 nodes with TLS, seed 9502 | Passed: 614,835 and 80,811 |

**Open: 746400 reaches the documented limit of a block-level restore.** Node 3 leads, and its disk is copied at 4.849 s. It commits index 19 with node 2, acknowledges it at 4.876 s, and is rolled back at 4.939 s.
The rollback is not recognized, so node 3 wins term 4 with node 1's vote and overwrites index 19. A mark holds only the durable position, and node 3's last message in that group preceded the entry's fsync.
The simulator does not exclude a copy that lacks only a leader's last 100 ms, as `docs/guarantees.md` does.

**Open: in 749783 a repair's backoff outlasts the final scan.** Node 4 finds a damaged append at 15.27 s, and its repairs fail during the faults, which end at 20.51 s. The scan exhausts its 10 retries at 22.54 s.
In a diagnostic copy with more retries, the repair succeeds at 23.05 s and the seed passes, so nothing is lost. The backoff, of up to 8 s, is not reset when a peer becomes reachable.

| Change | Verdict | Evidence |
|---|---|---|
| `learnCommitFromCandidate` | Safe | It commits only through an entry that the sender has applied, with equal index and term. It changes no term or vote. Its heartbeat response has no context, and did not confirm a pending read in a test with a delayed pre-vote |
| The same | Fixes the deadlock | A test that is not in the repository ran 30,000 random schedules of a voter replacement, then disconnected one replica. None stayed without a leader; 4 did without the call |
| Its test | Can fail | It fails without the call, the term comparison or `ForgetLeader`. No replica test fails without the `leaderID` or the `IsVoter` condition |
| The `raft` check's forgotten candidacies | As recommended, except that a mark in a status message does not count | It keeps a candidacy that predates the backup or is followed by a transmitted Raft frame. "Send `MsgVote` early" fails the same 46 of seeds 1 to 600 as with nothing forgotten, and 720182 passes |

### Repeat at 32f49bb

With authentication, on 8-core virtual machines. Seeds 750,001 to 760,000 pass, as do 734320, 746400 and 749783. No history violates guarantees 1 to 7, or leaves credit or queue bytes. Guarantee 8 and bounded memory were not checked.

| `fairlog check`, all faults, 80 s, one host each | Seed | Operations | Acknowledged appends, duplicates excluded |
|---|---|---|---|
| 3 nodes | 9601 | 570,605 | 78,438 |
| 3 nodes | 9602 | 527,120 | 68,877 |
| 6 nodes, TLS | 9603 | 631,006 | 86,035 |

The abstention only drops election messages, so it is safe, and its test fails `total-order` with an `abstentionTimeout` of 0. **The limit that remains is wider than `docs/guarantees.md` states at this commit.**
These scripts, which are not in the repository, ran with 10 seeds each. In the first three, A acknowledges an append with B and restarts from an earlier block-level copy, C lags, and B and C keep running.

| Script | Result |
|---|---|
| No further fault | All pass |
| B is isolated for the first 700 ms | **All lose the append,** 354 ms after the restart. A does not abstain if a member has not confirmed its disk within `witnessWait`, 300 ms |
| B's `MsgApp` are dropped, and B is isolated after 1.5 s | **All lose the append,** after 2.0 to 2.1 s. B's election in term 3 does not protect it, because A's abstention ends before A or C has the entry |
| No copy: A stops, another replica is elected, and all restart after a power loss | No leader for 2.0 to 2.2 s, because both former leaders abstain |

The old form of `TestThousandLeaderChangesLeaveNoCreditAndFullCapacity` was wrong: its steps were 4 MiB of 72 or 76, against a limit of 5%. Over 20 s, seeds 1 to 6 import 23.8 to 24.0 MiB/s before the leader changes and 23.6 to 24.0 after.
**The new form is as strict at the test's seed, but not at every seed,** because a 3 s sample varies by a few percent. At seed 1 it measures a loss of 3.4%, or 4.0% without the abstention, where 20 s measure 1.7%.

| Disk bandwidth removed before the second measurement | Seeds of 6 that fail the old form | The new form |
|---|---|---|
| None | 1 (seed 1) | 0 |
| 4% | 5 | 2, seed 1 included |
| 6% | 6 | 4, seed 1 included |
| 8% | 6 | 5, seed 1 included |

### Repeat at 71f0a7f

With authentication, all concurrently on one 32-core host. Seeds 780,001 to 790,000 pass, in 166 s. No history violates guarantees 1 to 7, or leaves credit or queue bytes. Guarantee 8 and bounded memory on real processes were not checked.

| `fairlog check`, all faults, 90 s | Seed | Operations | Acknowledged appends, duplicates excluded | Fault events, heals included |
|---|---|---|---|---|
| 3 nodes, disk | 9701 | 577,004 | 66,752 | 213 |
| 3 nodes, disk, `GOGC=5` | 9702 | 317,636 | 37,813 | 190 |
| 3 nodes, tmpfs, `GOGC=5` | 9703 | 269,769 | 29,270 | 216 |
| 6 nodes, TLS, tmpfs | 9704 | 617,350 | 80,908 | 260 |
| 6 nodes, TLS, tmpfs, `GOGC=5` | 9705 | 334,461 | 42,017 | 244 |

No node's log has a panic or a memory fault. The cleanup of `vfs.HugePage` did run: samples of `/proc/PID/smaps` over 75 s show that live nodes unmapped at least 34 to 92 huge pages per run, and the largest sample of a node had 78 MiB of them.
**The random seeds do not cover huge pages,** which need segments of 8 MiB; theirs have at most 1 MiB. Whether any run reached the surge rules, or the handoff of a leader whose disk is 48 MiB behind, was not established.

## What the generators never produced

The checks of 71f0a7f passed, and yet it broke guarantees 1 and 3. Reviews that looked for combinations of features which no generator produces found these. Each was reproduced before its fix.

| Defect | Effect | Fix |
|---|---|---|
| A duplicate inside a pipeline | **Appends out of order** | [pipelines.md](pipelines.md) |
| A backup restored over the existing files | **Acknowledged appends lost** | [disk-identity.md](disk-identity.md#a-restore-over-the-existing-files) |
| `retention_bytes` removed with one node down, then an append, then a kill of all nodes | **The append was trimmed,** in 5 of 5 runs: the nodes restarted with the previous metadata for 2 s | Retention confirms the settings with the metadata leader after it has chosen the boundary. It pauses without a metadata quorum. Writing the settings to the data group's log would avoid that, but needs a new command and a second commit for each update |
| A token rotated through `GetToken` | Appends failed for 500 ms, and a Writer and a Tail for good | A stream whose token is refused and has been replaced is opened again |
| A tenant created again under its name | `TENANT_NOT_FOUND` for a new Writer, a new Tail, and a request that a stale node forwarded | The SDK looks it up again; the node updates its metadata and answers `UNAVAILABLE` |
| A slow upload | It kept all later WAL segments, and half of another tenant's appends got `DISK_FULL` | Low space ends it |
| A move at low space | The tenant stayed sealed, or its copy ignored trims | Steps without data always proceed, and those after the seal until the disk is full |
| A move of a flooding tenant | It sealed with a backlog of any size | It seals only after a round under 2 s. No test covers this |
| A tenant alone in its group | It was never among the largest, so a 1 KB tenant was refused before an 83 MiB one | Sizes are compared across the node |
| A pipe that ends inside a line, with `--import-id` | The fragment was stored, and the import could not resume | An error |
| `--offset 0100`, `--retention-bytes 1,5GB` or `0.5` | Read as 64, 15 GB and no limit | Decimal, and two errors |

One was left. A leader whose clock is ahead raises its group's commit times, which delays `retention_age` by as much. Capping it by the followers' clocks would let two slow clocks delete records early.

The scripts were also run at seeds 1 to 8. Four of them failed at one or two seeds each: three on the same symptoms as in the earlier note on the random sequence, and `TestImportsThatSaturateALinkCauseNoElection` with 8.4 MB stored of the required 10, which was not traced.

### Repeat at fc9ed1f and 9142559

With authentication, concurrently on one 32-core host. No run has a violation. A separate recorder, which is not in the repository, ran 16 Writers with overlapping and repeated keys and two Tails, under kills of one and all nodes, pauses, transfers, moves
and token rotation. On c36940f it finds 48,583 violations of issue order. One altered payload fails `fairlog check file`.

| Commit | Run | Seeds | Operations |
|---|---|---|---|
| fc9ed1f | `fairlog check`, 90 s: 3 nodes on disk, 3, 6, and 6 with TLS | 660101, 660202, 660303, 660404 | 453,152; 568,274; 464,122; 487,304 |
| fc9ed1f | Recorder: 3 nodes, 6, and 3 on disk | 6601 to 6603 | 644,211; 864,573; 649,672 |
| 9142559 | `fairlog check`, 60 s: 3 nodes on disk, and 6 with TLS | 660505, 660606 | About 237,000 and 436,000 |
| 9142559 | Recorder: 3 and 6 nodes | 6611, 6612 | 2,001,498; 2,229,274 |

None of 64 tenants was trimmed by a removed limit, and all 128 with a limit were. At fc9ed1f, 22 of 160 pipelined Writers on a recreated tenant failed midway, in order; 9142559 changes two lines of the SDK, and 0 of 60 fail.
One test's input gained a final newline for the new import rule. A review found no weakened test. Latency, memory bounds and the loss of unsynced writes were not checked on real processes.

## After the rewrite of the request path and the storage layout

The framed stream, the tenant gate, admission, the steady Raft path, pooled buffers, sorted runs and the archive were checked by someone who wrote none of them.
The recorder is not in the repository, and shares no code with `fairlog check`. It uses the SDK, HTTP and the command line, against TLS nodes on tmpfs, on a shared 32-core host.

It sends point, bulk, pipelined, conditional, racing and repeated appends, with short timeouts and cancellations, and zeroes each payload once its call has ended.
Its 23 faults kill, pause, partition, reboot, roll back, wipe, slow and fill nodes, skew clocks and fail the bucket, while tenants and leaderships move.

| Guarantee | Check |
|---|---|
| 1 | Each acknowledged append is at its offset with its checksum: with each zone as the leader, and in a cluster restored from the archive |
| 2 | Whole appends tile the offsets, commit times never decrease, and conditions hold |
| 3 | No append precedes one that was observed before it was sent. A Writer's appends keep their order, and none follows a missing one |
| 4 | A key has one position and at most one original acknowledgment. A conflict has other records |
| 5 | Every page and tail batch equals the final log. No read or lookup lacks what any client had seen before it began |
| 6 | Each stored append has a call that was not refused. A throttled HTTP append has a retry hint |
| 7 | Every unknown outcome resolves. After `NOT_STORED`, only a call with the fence token stores the key |
| 8 | Eight quiet tenants get no failure beside three tenants with floods, imports and unread tails, on 100 MB/s disks of which one slows and then stalls |
| 9 | Credits, queues and pools return to zero, and RSS stays within `--memory-limit` |

It detects each of 14 alterations of a history. An SDK that treats sent appends as unsent **went undetected** under kills and pauses, because the retries succeeded.
With a new fault, an outage of all nodes during slow fsyncs that outlasts the calls, it caused 13 violations. A server that reuses a request's buffer early failed the final read.

| Commit | Run | Operations | Acknowledged appends | Faults; moves | Result |
|---|---|---|---|---|---|
| a1ee83c, 016528d | Recorder: 3 nodes, 6 nodes, and 3 with the race detector | 868,985 | 540,164 | 52; 101 | Only a checker bug: it took the nodes' forwarding streams for leaked calls |
| d01b954 | Recorder: no archive; frequent moves | 1,578,321 | 975,519 | 73; 457 | Passed |
| d01b954 to e31897f | Recorder: four runs at 256 MiB | 643,809 | 376,168 | 20; 45 | Finding 1 in three; passed with the fix |
| e31897f | Seeds 1,900,001 to 1,907,000 | | | | Finding 2 |
| f97855f | Recorder: 6 nodes | 781,057 | 449,504 | 40; 251 | Passed |
| 0a0e337 | Recorder: 3 nodes, 4 minutes | 877,568 | 484,711 | 42; 207 | Passed |
| 0a0e337 | Recorder: cd4b575 writes and is killed, then this commit opens its directories | 206,516 | 131,170 | 12; 18 | Passed |
| 0a0e337 | `fairlog check`, TLS, 2 minutes, seed 2001 | 619,960 | 79,297 | 365 events | Passed |
| 0a0e337 | `scripts/test-upgrade` | | 37,393 | 6 restarts | Passed. The old checker cannot decode 4,164 HTTP responses, for their new fields |
| 0a0e337 | Seeds 1,907,001 to 1,912,000 | | | | Passed |
| 0a0e337 | Seeds 2,000,001 to 2,010,000 | | | 378,528 | Finding 3 |

No run lost, duplicated or reordered an append, or gave a stale answer. The recorder does not drop unsynced writes.

None of the quiet tenants' 74,280 appends failed, in seven runs. The worst tenant's p99 was 14.1 to 19.9 ms in six of them. **It was 33.1 ms in the 4-minute run,** which had just
refilled a wiped node; the same commit gave 18.2 ms on a new cluster. Background work and the host's load were not told apart. That refill took 27 s, with three snapshots of one group.

1. **A node exceeded `--memory-limit 256MiB`,** with an RSS of 290 to 321 MiB. The WAL's buffers are mapped outside the Go heap, so the collector let the heap take their part too.
   They now lower the runtime's limit (e31897f). The same load then reached 256 MiB, of which 229 were anonymous.
2. **A tenant with a `limit_rate` stored nothing while its clients retried** (seed 1900154). Appends that still waited for a key lookup counted as the queue ahead of one that had
   finished its own, so each refused the others. Only accepted appends count now (f97855f). The fix changes the seed's course, so it was also switched on in the middle of the livelock, which it ended.
3. **Open: a restored disk can accuse nodes that were restored earlier** (seed 2003488). Nodes 3 and 1 are rolled back in turn, and each catches up. Node 2 then returns to a copy that has marks
   from the histories that they abandoned, and all three restart. Each counts as an old disk, so their groups wait for the operator. The older mark of an old witness is not recognized as already handled.

| Changed test | Verdict | Evidence and action |
|---|---|---|
| A stream's limit, the busy loop, the read penalty and the budget's canceled wait became tests of the tenant pools | **Weaker** | They lost the bound on pinned messages, the release after a canceled stream, the bound with a blocked loop, the charge for ignoring a hint, and the hint of a canceled wait. `stream_memory_test.go` restores them |
| The budget's order, and connections without a token | As strict | The same cases, in `fairpool` and `isolation_test.go` |
| Unread tails and waiting imports | As strict, by reading | The same bounds, read from the pools |
| The SDK's in-flight table | Rightly removed | The table is now a map |
| `TestTrimFreesSegmentsUnlessPinned` permits 15 segments, not 14 | As strict | The new trim reserve is exactly one segment |
| `matchRead` accepts any nonempty prefix | Weaker alone | Pages may now be short. With pages of one append, `TestLoneReadIsNotShortened` fails |
| A flipped bit in a data file may give `ErrDamaged` | As strict | Sorted appends are repaired like those in the WAL. Wrong or missing data still fails |

## After the new bands, pacer, elections and entry encoding

The same recorder, with TLS, on 8-core virtual machines that each ran a whole cluster. It still detects each of its 14 alterations. It now also steps the demand for goodput,
and fails after ten unanswered resolutions of one tenant on a healthy cluster. At b435240, no run violated guarantees 1 to 7 or 9.

| Run at b435240 | Operations | Acknowledged appends | Faults; moves |
|---|---|---|---|
| Recorder: 3 nodes, archive and restore | 1,025,340 | 653,880 | 43; 87 |
| Recorder: the same with 6 nodes on a disk | 824,650 | 469,200 | 37; 208 |
| Recorder: cd4b575 writes under faults, then this commit opens its directories | 268,576 | 167,440 | 16; 26 |
| Recorder: `--memory-limit 256MiB`, with a peak RSS of 250 MiB | 218,678 | 133,520 | 7; 17 |
| Recorder: race detector, no report | 85,554 | 42,857 | 6; 19 |
| Recorder: goodput and isolation | 81,161 | 51,038 | 0; 5 |
| `fairlog check`, 2 minutes: 3 nodes with an archive, and 6 nodes (seeds 3406, 3407) | 888,469 | 97,361 | 733 events |
| The test of `scripts/test-upgrade` | | 52,836 | |
| Seeds 2,437,001 to 2,447,000 | | | |

Two earlier rounds, at be101bd and d2c569e, and seeds 2,400,001 to 2,437,000 found three defects.

1. **One restored disk lost acknowledged appends** (seed 2401893 at be101bd). A node that `node remove` had given up still ran, and promoted its replacement with the leader while the third voter
   was cut off. The leader's disk was then restored. It excused the removed voter and did not know of the promotion, so the stale third voter cleared it. Beside a lost voter, every member must now
   answer, except one that runs and is not registered yet (c7edfb9). The cost is that a reboot also waits for a replacement that is down. Not tested: a second replacement that neither stale node's metadata names.
2. **An SDK client stayed unavailable for over 3 minutes on a healthy cluster** of 6 nodes. Since b0d921a, a search dialed a replica that was down only if a node named it as the leader, and nodes outside
   the group name nobody. It now dials when no replica is left, and otherwise with the reconnection backoff (d2c569e). The recorder only became slow, because its HTTP calls succeeded.
3. **A problem advised a command that cannot help** (seed 2417621 at d2c569e). A crashed node whose group had lost a founder before its first election named `confirm-disk` without `--accept-data-loss` (ffab4d6).

No quiet tenant's append failed in 15 isolation runs. Their worst p99 was 12.9 to 17.9 ms in ten of them, 15.4 and 15.7 ms at b435240. **With 256 MiB and an archive interval of 1 s, it was 17.2, 22.4, 22.5, 24.8
and 29.5 ms.** That memory limit alone gave 14 ms, and the archive alone 16 ms. The cause was not traced.

On disks of 20 MB/s, demands of 9.6, 19.2, 38, 77 and 231 MB/s stored 9.6, 19.1, 17.8, 17.7 and 18.8 MB/s. So **goodput fell by 7% beyond saturation,** and by 8% and 12% in the earlier rounds.
The steps ran in that order, for 8 s each, so demand and background work were not told apart. One catch-up after an absence of 9 s took 33 s and three snapshots, with six nodes on one disk.

`TestSmallClustersGrowToThreeReplicas` gave a sole node seeds while it was still down for a reboot, after which it rightly waits. It now sets them once the node is ready (a10327b).
