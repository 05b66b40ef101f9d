# A recovery adopted a move's source that its target contradicted

**Found by** a model that ran `TestRecoveryUnderLoad` with 400 seeds: 322 failed at e31ff65d.

**Symptom.** The survivor had led a tenant's group, and had appends that were never committed. Its successor acknowledged others at those offsets, and the tenant moved. The survivor received the target and the end of the move,
but nothing more of the source. After the loss of the other two disks, the recovery discarded the acknowledged appends in the target, and kept the uncommitted ones. It reported the loss from the source's committed end.

**Cause.** Of two logs in groups that it rebuilds, a recovery adopted the longer one. Only the copy from a source in another group, and that from the target of a running move, compared their records.

**Fix.** Before it adopts an earlier log, the survivor looks in it for the current log's last append. A source that lacks it is not adopted.

That missed a target whose appends are all trimmed or evicted, as those of an idle tenant with an archive are. Another model found that by reading, and showed it only in the simulator.
The source must now have the boundary at which such a target starts. An unfinished target is still not compared, because the boundary of its skip can have the time of a fence.

| Rejected | Why |
|---|---|
| Prefer the log with more committed records | A consistent source can have acknowledged appends that the survivor does not know to be committed, beyond an unfinished target |
| Compare the last commit times | A deposed leader's appends can be later than its successor's first ones |

**Cost.** Two reads for each adopted source, and 200 ms for each contradicted one. If one of the two appends is damaged, the longer log is adopted as before.

**Test.** `TestRecoveryAdoptsNoSourceThatItsTargetContradicts`, with local, trimmed and evicted appends.
