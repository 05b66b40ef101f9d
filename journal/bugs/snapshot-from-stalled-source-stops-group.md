# A snapshot waited for the stalled disk of a replaced leader

**Found by** a model that tested replication.

**Symptom.** The leader's disk stalled while a follower copied its snapshot. The third node won the election within 2 s, but the group committed nothing for 22 s.

**Cause.** A follower ignores offers during a copy, and a fetch from a node that still sends statuses ends only by its timeout of 10 s. The copy waited for two of them.

**Fix.** A node refuses a request of a snapshot or a move that has waited 500 ms, unless it still leads the group or the [move has not sealed its tenant](move-on-slow-disks-moves-leaders.md). The caller then continues at the successor, and keeps the records that it has.
A shorter timeout at the caller was rejected: while a slow source leads, there is no other, and the copy would never end. Letting a new offer replace the copy would not cover [moves](stalled-source-keeps-tenant-sealed.md).
On real processes, the outage was 2.7 s in two runs.

**Cost.** After a leader change, a copy from a former leader whose read takes over 500 ms starts again at the successor, with the keys of its unfinished logs.

**Test.** `TestSnapshotContinuesAtTheSuccessorOfAStalledSource`.
