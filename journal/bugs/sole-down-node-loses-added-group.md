# The only node that was down did not register a lost group

**Found by** a model that tested recoveries on real processes.

**Symptom.** Zone c missed a `group add` and a move. `node recover 3 --lost-nodes 4` ran while node 5 was down. The log had 0 of 110 records, although node 5 had all. The loss was reported.

**Cause.** [The registration of lost groups](lost-group-addition-erases-moved-log.md) needed two down nodes, and did not count those that the same command gave up.

**Fix.** If the recovery gives up a node outside the metadata group, every down node must report its groups.

**Failed attempt.** Counting the lost metadata members too let any dead node block the tenant of a lost move. `TestReplicaThatMissedADropServesNoDiscardedRecords` timed out.

**Cost.** After such a recovery, `group add` and the tenants of lost moves wait until each down node has returned or is removed.

**Test.** `TestSoleDownNodeRegistersItsLostGroup`.

**Still open.** A group whose quorum was the only down node and a lost metadata member stays `replica_unlisted`.
`TestSoleDownNodeReportsAGroupThatItSharedWithALostMetadataMember` is expected to fail.

**Closed** after c141ecf: a recovery of the metadata group [waits for every node](metadata-recovery-exempts-down-zones.md). `TestMetadataRecoveryKeepsAMoveToAnAddedGroup` replaced the expected failure.
