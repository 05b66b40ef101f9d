# A restored replica voted although a recovery had deleted the rest of its quorum

**Found by** a model that reviewed [an earlier fix](deleted-successor-hides-lost-appends.md) on real processes.

**Symptom.** A recovery of the metadata lost the drain of node 6 to node 9, and gave up node 6. Nodes 4 and 9 had committed 50 records while node 5 was down, and node 4 was restored from an earlier copy.
The group elected a leader without any command. Its log had 100 of 150 records and no new epoch, so a read at the saved position 150 succeeded after new appends.

**Cause.** Node 9 deleted its unlisted replica. `hasAllAnswers` counted that as a failed voter only under the verdict `RolledBack`, but a restored disk has `Unknown` or `Disputed`.

**Fix.** An unlisted voter counts under every verdict, like one on a lost disk. The status names it as the obstacle.

**Cost.** In that state a node that has only rebooted needs `node confirm-disk`.

**Test.** `TestRestoredReplicaDoesNotVoteBesideADeletedSuccessor`.
