# A second look at rollbacks

## Problem

The [restart rule](restart-rule.md) had passed 8,000 seeds, with three kinds of copy declared out of scope. The question was whether one old disk could
still lose an append or give a wrong answer under default settings. Each finding below has a test that fails without its fix.

## Found on paper

| Schedule | Result | Fix |
|---|---|---|
| A and B found the cluster. B is restored to its state after `init`, A stops, and C starts for the first time | A second history | Only a group's first two replicas found it without the third |
| A copy is taken of a recovered sole voter, or of a one-node cluster, and restored after the group has grown | It led within a millisecond, even where the mark called it old | A sole voter asks every member, waits for the operator if it is known to be old, and waits 1 s if it knows nobody |
| After an earlier rollback, a directory is moved, and its original starts again on the first machine | Boot numbers had repeated, so the witness's mark looked like the known loss | Marks carry a number above every one that a peer has returned |
| `node recover` runs twice from the same state | The same log epoch, so a discarded position read other records | The skipped terms, indexes and IDs are random |

For founding, asking all three is simpler, but then nodes 1 and 2 alone could not start a cluster. A fixed pair keeps that: the pair and the whole group
share two nodes, so one of them remembers.

For boot numbers, the first fix treated such a mark as doubt, and asked every voter. That was safe, but left the opposite error: seed 1008109 at 2ee0f8b
ended with two healed disks that called each other old.

## Found by seeds

| Seed | Cause | Fix |
|---|---|---|
| 1027054 | A move's source restarted on an old disk between two fetches, and exported too few keys. A fenced key was stored; a script stores a key twice | A copy names the boot that offered it |
| 11000368 at 40af88a | The same for a snapshot: the old disk lacked a log, so the receiver took it as dropped and trimmed its own records | The same |
| 1050958, 1064120 | A restored peer returned a long-lost mark, and healthy nodes exited or called themselves old | A lower mark from a peer that has admitted this boot is ignored |
| 1019912 | Key lookups of expired appends stayed queued: 22,500 after a minute, and no goodput. The first guess, `limit_rate`, was wrong | A lookup fails after 500 ms in the queue |
| 1053011 | A paused and replaced leader served a tail of a deleted tenant | A tail needs a barrier unless a proposal of the last 100 ms has committed |
| 1038198 | A node missed the correction of a time 17 years ahead, and refused new keys as expired | It follows its peers back if its own wall clock agrees |
| 1025294 and others | `init` on a wiped node, after half of the founders were removed. It is refused, but does not discard its directory | None. The simulated operator empties it, as the runbook says |
| Recovery seed 20 | The survivor had half of a move, without the keys of trimmed records | None. The model and the docs now count those keys as lost |

The rule guards votes and acknowledgments. The worst finding was outside them, in a call that assumed that a replica ID names one history.

## A recovery after a move

A survivor that had the newest metadata, but had missed a move's entries, dropped the source log and continued the tenant empty. It now names its longest
complete log of each tenant in the metadata before any group drops a log. Choosing when the recovery is planned was rejected: the unapplied entries can
still extend one log or drop the other. A log that predates the tenant's current epoch is never chosen, because it can hold discarded records.

A survivor of an unfinished copy also lacks the keys of trimmed appends. The simulator was first changed to accept that, which was wrong: such an append
lies below the cut, so its readers are not told of a loss, yet its key resolved `NOT_STORED` and its retry was stored again. The epoch now records the time
of the recovery, and earlier unknown keys count as expired. Raising the key horizon instead would delete the surviving keys, and refuse new ones for an hour.

## Not broken

The steady path held on paper: each of its commits is one that the Raft library repeats, and a mismatch panics. A build that overwrote each released
buffer, made each recycled operation unusable, and repeated each screened lookup on the loop (over 4 million) found no misuse in seeds 1028001 to 1048000, nor in `fairlog check`.

## Left

- A copy of a one-node cluster that no other node reaches cannot be told from that cluster after a reboot.
- A second jump of all clocks, just as the correction of a first one takes effect, can refuse new keys as expired until the clocks settle (seed 1048016).
  So can two restarts of all nodes with clocks ahead, one before a key's write and one after its expiry (seed 1069711).
  At the refusal, the cluster's time is still 8 years and 55 hours ahead, and at least two of the horizon's three dates are wrong. The leader then sees
  exactly what it would for a forgotten key under right clocks, so accepting the key would store duplicates.

At 43dbe59, with every fix, seeds 1098001 to 1118000 pass, with 60,578 rollbacks. `fairlog check` with all faults passes 150 s on 3 nodes and on 6.
