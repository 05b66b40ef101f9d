# The limits of the restart rule

Several of these limits have been narrowed since: [one node](bugs/one-node-image-leads-alone.md), [a moved directory](bugs/moved-directory-original-votes.md) and [an upgrade](bugs/old-disk-votes-beside-first-release.md).

## Problem

After the [review](rollback-review.md), the guarantees still listed five ways to lose a write. Each had a part that no protocol can
prevent, and a part that was a defect. This page separates them. In each proof, the nodes that run have the same disks, memory
and messages in two executions. They must serve in the first, so they serve in the second.

| Case | Must serve | Indistinguishable from |
|---|---|---|
| One node | A one-node cluster reboots | Its disk is copied, it grows, and the copy starts after a reboot, cut off. No later step can change a copy |
| Moved directory | B crashes and restarts beside C, with A down | With C down, a copy of B is confirmed on another machine and commits with A. A stops, and the original starts beside C |
| Upgrade | B is upgraded beside C, which runs cd4b575, with A down | B's disk is a copy from before commits with A |
| Fenced pair | A and B run, and C is down | C is cut off, and has been recovered |

## One node

Only state outside the data directory can differ between the two executions.

| Option | Verdict, by reasoning |
|---|---|
| Listen for 1 s, as before | A partition loses writes |
| Wait for `confirm-disk` after each reboot | Safe, but every one-node cluster and container would set `--assume-no-rollback`, and keep it after growing |
| Write a marker outside the data directory when the cluster grows | The unit may write nowhere else, and the runtime directory ends with the boot |
| **`--join` is that state** | A node leads alone only if `--join` names nobody else, and refuses `node add` until it does. The cost is one restart, once |

A machine image restores `--join` too. The node therefore still listens for 1 s, but the rule does not rest on that.

## Moved directory

A copy on another machine has no mark, so every voter has answered it, and remembers. Two defects let the original pass nevertheless.
A member that joined later counted toward the majority without having met the copy; now only the voters that the disk knows count. And a witness
that came after the start was ignored; now the process exits before it exchanges a Raft message with that witness, and asks everyone.
What remains needs the first machine's mark, and a voter that the copy never asked: one that was down for a `confirm-disk`, or that has missed its own removal.

`confirm-disk` could found a cluster on nodes 1 and 3. Node 2 and an unused copy of node 1 then founded it again. Every founding now needs both.
Deleting the founding rule would be simpler, but nodes 1 and 2 could then not start a cluster. The rule also applied to added groups, which any majority founds; it no longer does.

## Upgrade

A silent member counted as possibly old while the *restored* metadata had format version 1. So a snapshot from before the upgrade reopened the
window beside any peer that had missed the raise. Now a member must have said during this boot that it runs cd4b575. The cost is one `confirm-disk` for an upgrade beside a dead node.

## Fenced pair

A lease from the metadata group would not help: the pair can be its quorum too. But the restart rule fences for free. Without their marks, the
two wait for the survivor's answer, and it tells them of the recovery. So the precondition is one power cycle, instead of "they stay down for ever".
The command also refuses while any node hears a lost one; before, only the survivor's own contact counted.

## Recovery and moves

A survivor that missed a whole move continues the tenant empty. That was already reported, and its readers were refused. The check found a worse
case. The metadata group and the target lose their quorum after the move has ended, and the source keeps its own without having heard of the end. The tenant was in no
rebuilt group, so it got no epoch and was not listed, and the offsets that the target had acknowledged were assigned again.

| Option | Verdict, by reasoning |
|---|---|
| Rebuild the source too | Its live quorum would go on acknowledging until it heard |
| Seal and drop only once a majority has saved the metadata | Adds a checkpoint to every move, and does not cover a lost target |
| A new epoch for every tenant | Stops all readers with bare offsets |
| **Each leader compares its logs with the recovered metadata** | Only a sealed or dropped log can have a continuation, and only those get an epoch |

The comparison errs toward an epoch: a move that ended in a healthy target can get one although it lost nothing.

## Where an epoch starts

The epoch used to start at the end of the survivor's whole log. But a replaced leader's last entries are uncommitted, and the lost members can have committed others
at those offsets, so a reader continued in another history. Dropping the entries would lose appends that a follower had acknowledged. They are kept, and the epoch starts before them.
The recovery's metadata command holds those offsets, because after a crash the applied state no longer shows them. The cost: a reader of the last acknowledged append can be refused although it survived.

## Disputed disks

Seed 2003488 at 0a0e337 ended with three current disks that each counted as old. A disk remembered the last lost mark that it had been *shown*, and wrote that
record lazily. If its peers admitted the new boot and it crashed before the write, nobody showed the mark again until a peer was restored.
The disk now records its own boot number when a replica is cleared without continuity, durably before the mark covers that replica, and ignores lower marks.
Recording it after a clearance by continuity would be wrong: an original that restarts twice would dismiss its moved copy.

The simulated operator used to answer a wrong dispute with `--accept-data-loss`. A wrong dispute now fails the run.
That check was first too strict: in seed 2013311 at b2d68c3, a restored node got a replica before its first metadata sync, and rightly doubted it.

## Attacks that held, on paper

- A snapshot is installed by a checkpoint, which does not advance the mark. But it holds only committed entries, and the next acknowledged entry does.
- Nodes 1 and 3 elect while node 2 stays in term 1, and node 1 is restored to its unused state. Node 2 answered its first boot, so it is a witness.
- An original and its clone restart in turn. Each admission fences the other, and each start is disputed.

## Runs

| Run | Result |
|---|---|
| Seeds 2010001 to 2020002 at b2d68c3 | Two failures of the simulator: the check above, and 2011760, which lost two disks of one group because an unregistered one did not count |
| Seeds 2020003 to 2030004, with those corrected | No failure |
| `fairlog check`, 100 s on 3 and on 6 nodes, with rollbacks and reboots; with identity faults | Pass |
| The same with `lose-quorum` | Failed on both: the checker's tails expected no `POSITION_DISCARDED` after a recovery that loses nothing. They now continue in the new epoch, as its reads do, and both pass. A first repeat on 6 nodes failed because a node could not bind its port, which was in that host's ephemeral range |

One run each with node B on ext4 in a loop device, whose image is copied under load. C is down, 100 appends are acknowledged, A and B stop, and B starts on the copy beside C.

| Build | Without A | With A |
|---|---|---|
| cd4b575 | Reads 0 records, with exit code 0 | 0 records |
| 9643dc5, with and without the runtime directory | `UNAVAILABLE` | 100 records, and all 22,840 and 19,960 of the load |

## Directories that a recovery gave up

A returning member quarantined its directory, and deleted it after the refill, with the only copy of the lost appends. A mark in the directory would miss one that was damaged
or replaced before the recovery. The metadata therefore flags each node that a recovery leaves out, and such a node never deletes quarantined files. The flag is permanent, so a later
quarantine there also waits for the operator. Both events are rare, and the node reports it.

## Revocations cannot survive every recovery

A recovery starts from the newest metadata of any running node, so it loses a revocation only if none had received it. Take two runs in which node C is cut off and A and B are then destroyed.
In one, A and B have revoked a token meanwhile. C has the same state in both, so it accepts the token in both or in neither.

| Option | Cost |
|---|---|
| Acknowledge a revocation only once every node has it | No revocation succeeds while one node is down |
| A recovery invalidates every earlier token | Every tenant is locked out until it has a new one, right after an outage |
| Read revocations from the archive's catalog | The catalog is written later too, and the archive is optional |
| Name the risk in the command's output, and repeat the audit log's revocations | Chosen. It is the same loss that `--accept-data-loss` accepts for appends |

## Fences that a recovery lost

A replaced leader survived with an uncommitted append, whose key the other members had fenced and archived. That object had no discarded record, so a restore used it. The newest value of a key wins,
so the restored cluster had the record, called its key not stored, and would have stored a retry again. One of 4,000 seeds found it.

| Option | Result |
|---|---|
| Discard the whole object | It can be a segment in the survivor's chain |
| Ignore the keys of earlier epochs, and export all keys again | A full export for each tenant, while its group has one voter |
| The epoch records the time from which the survivor uploads its fences again. A restore drops later fences of earlier epochs | Chosen |

## Repeating the verification of logs

After a recovery of the metadata group, `node recover` listed intact tenants as possibly affected in two of four runs. Their verification outlasted the command's wait of 3 s,
probably because its first attempt went to the lost metadata leader, and took 5 s to fail.

| Option | Result |
|---|---|
| Wait 7 s; not committed | Four of four runs passed |
| Repeat the attempt every 200 ms (aa32944) | 262 of 264 passed. One failure was not captured; the other was a `tenant create` with an unknown outcome |
