# Empty, old and damaged disks

The [restart rule](restart-rule.md) has replaced the copy detection of this page.

## Problem

A replica that forgets an acknowledgment or a vote can elect a leader without a committed entry. An empty disk is visible. An old copy is not: it looks exactly
like a node that crashed at that moment.

## Options

None of the rejected options was built; they fail on a schedule, not on a number.

| Question | Rejected | Chosen |
|---|---|---|
| Detecting an old copy | A disk UUID misses a backup of the same disk. A boot counter misses a backup from the current boot. A heartbeat's commit index needs the same leader to be alive | Peers witness (disk ID, boot ID, boot number, synced position). The heartbeat check remains as a backstop |
| How many witnesses | All: then two zones cannot restart after a total power loss | A majority, plus 300 ms for the others. All surviving voters if the identity file has another inode |
| Rejoining | The same replica ID needs a new term, a catch-up past a later commit and a ban on voting, each easy to get wrong | A new ID, as a learner, swapped in by joint consensus |
| Scope of a quarantine | Per replica: the WAL, the indexes and the checkpoint are shared, so their damage has no single owner | The whole directory, moved aside and deleted only after the rebuild |
| Creating a cluster | An online `init` call must tell a new cluster from three wiped nodes | `init` writes each founding directory offline. Running it again gives a boot history that the witnesses reject |

## Details that turned out to matter

- A witness keeps only the latest mark. If a booting node sent its new mark first, it would erase the evidence. So it sends a peer no mark and no Raft message until that peer has returned the old one.
- Marks are persisted in the WAL. If they counted toward the mark's own position, two idle nodes would make each other write forever. The position covers Raft records only.
- A wiped node remembers nothing, so its confirmation is worthless. A confirmation counts only from the disk that the metadata registers for that replica.
- A node that restarts with older metadata could recreate a replica that it had deleted, with the old ID and no votes. Each create and delete records the metadata version, and nothing older is acted on.

## Wrong guesses

Quarantining the directory for *any* damage seemed the simple, safe rule. It is safe but not available: two nodes with one flipped bit each, in different
records, cost a group its quorum. Stored appends are now repaired one by one ([repair.md](repair.md)).

An empty directory was taken to mean a lost disk. It can also be a volume that is not mounted. In a script with 6 nodes, two nodes of one group started that way, both registered,
and their intact directories were quarantined on their return: the group never had a quorum again. The metadata leader now refuses the second registration.

| Option | Result |
|---|---|
| Refuse it if any group of the node would lose its quorum | Not built. After a real double loss, the node's other groups could never refill it, so it would need an override |
| Refuse it when the command is applied | Not built. Nodes of different versions would apply it differently |
| **The leader refuses it if every group of the node is refilling another node** | The script passes. No group could refill that node anyway. The rule held a registration back 10 times in 4,000 seeds |

## What remains

A block-level restore keeps the inode. If the only witness of the lost writes is down, a majority confirms the old copy. Damage to an index on one node, together with
the loss of another node's disk, leaves one replica, and no command recovers a group from it. A node with one group that is not refilling another node, which can be the metadata group, registers an
empty directory whatever that costs its other groups. All three are listed in the guarantees.

## A restore over the existing files

"A file-level copy is recognized" was wrong for the usual restore. `rsync` skips the unchanged identity file, and `cp -a backup/. data/` overwrites it in place, so its inode stays. Every test had replaced the whole directory.

| Option | Verdict, by reasoning |
|---|---|
| Add the identity's change time | Misses `rsync`. A recursive `chown`, which some volume managers run at each mount, would make every restart wait for all zones |
| A modification time before the creation time | Misses `cp -a` and `rsync --inplace`, and depends on the clock |
| A file whose modification and change times the node keeps equal | The same false alarm from `chown` |
| **An empty file that the node renames as the WAL advances** | Any tool must create the old name, which has a new inode. It costs up to 10 renames and one directory sync a second |

The first version missed a backup of a running node: `rsync` lists the sentinel, finds it renamed, and omits it. A restore that deletes nothing then keeps the live one. Its name now counts too: a position beyond the recovered WAL shows the rollback.

On real processes: back up B while it runs, stop C, commit 20 appends, kill A and B, restore B, start B and C, and later A. `cp -a`, `rsync -a --delete` and `rsync -a --inplace --delete` gave the same result, one run each.

| Build | Without A | With A |
|---|---|---|
| 71f0a7f | Serves the old log | **20 acknowledged appends are lost** |
| d6a892e | Answers nothing | All are present, and B refills |

A backup from after the last rename is still missed: the node's last 100 ms, or its last second before a power loss. The simulator and `fairlog check` do not restore in place; `TestRestoreOverExistingFilesIsDetected` does.
