# A copy missed both a floor and the entries that it replaces

Fixed before any release had streams.

**Problem.** A recovery could repeat the versions of trimmed records. The source of a snapshot or a move renewed and expired stream entries after it had described the log, and before the copy's last page of keys.
The copy then lacked the expired entries, and also their floors if those were below its cursor or not yet flushed. It skipped the trimmed records all the same. The Raft log or the move's next round brought the floors later, so only a recovery in between was wrong.

It was found by reading, and reproduced in the simulator by one delayed fetch. No long copy is needed: a trim of records that are older than the key retention makes their entries expire within 1.3 to 2.3 s.

| Delayed fetch | Result without the fix |
|---|---|
| A snapshot's second page of streams | After the recovery, a stream had version 149 instead of 150 |
| A snapshot's batch of keys, before the source's next checkpoint | Version 0 instead of 1 |
| A move's second page of streams | The target had skipped all records, and none of 60 streams had its version |

The first script passed at first: the jump of 26 hours during the copy made its fetch time out, and the repeated copy found the flushed floors.

**Fix.** Each response with keys names the source's stream expiry. If that is beyond the floors of the described log after the last page, the copy ends before its first record.
It keeps its keys. A move continues with its next round. A snapshot finishes the keys of its other logs, and its source offers a newer one. Both then fetch only the keys after the earlier description, so a copy that outlasts the time between renewals still ends.

| Rejected by reading | Why |
|---|---|
| A second pass over the floors, for the same description | It needs a flush at the source. Its floors are ahead of the installed snapshot, so a recovery would reset them to backups that the copy lacks |
| The leader delays the expiry during copies | A deposed leader still serves a copy, and a stuck copy would keep the archive from deleting |

**Tests.** `TestRecoveryRepeatsNoVersionThatExpiresDuringTheCopyOfASnapshot` and `TestTargetOfAMoveSkipsNoVersionThatExpiresDuringItsCopy` fail without the check, and `TestSnapshotAfterAnExpiryRepeatsNoCopiedPage` if the keys are not kept.

**On processes.** A data directory was written in virtual time, with 60 streams of 1,200 versions that were 27 hours old. Its cluster grew to three nodes, with a modelled round trip of 200 ms.
The log was trimmed once node 3 had begun its copy, the others were killed once it had installed the snapshot, and it was recovered. Each row is one run.

| Program | Result |
|---|---|
| 6952d1dd | 22 streams had a version from 0 to 23 instead of 1,200 |
| With the fix | All had 1,200. The first copy took 13 s, and the second 0.4 s |

Earlier attempts showed nothing, because no key expires until the clocks have agreed for 10 minutes.
