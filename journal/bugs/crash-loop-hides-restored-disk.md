# 1,000 failed starts hid that a disk was restored

**Found by** a model that tested the limits of storage and replication.

**Symptom.** Two disks of a group were restored, and one of the nodes then failed 1,010 starts, because it could not bind its peer address.
The systemd unit makes as many in about 35 minutes. The group elected a leader, reported no problem, and assigned the offsets of acknowledged appends again.
After 900 failed starts it waited for a recovery, as documented.

**Cause.** Each start adds a boot, and a disk keeps the last 1,000 unless its replay needs more. A witnessed mark from before those counted as part of the disk's history,
whatever its position. It takes a copy whose checkpoint covers its whole WAL, such as that of an idle node.

**Fix.** WAL positions never decrease within one history, so such a mark must not lie beyond the end of the oldest kept boot.
Keeping every boot instead would let a crash loop grow the file without a bound.

**Second fix.** The rollback stayed hidden if a forgotten boot had written as much WAL as the witness saw beyond the copy, without ever meeting it. A disk now also keeps the last 1,000 boots that have written, so failed starts displace none of those.
The mark of a boot that is forgotten between two kept ones must not lie beyond the start of the later one.

**Limit.** It takes 1,000 boots that write, none of which meets the witness.

**Cost.** The file can have twice as many boots.

**Tests.** `TestMarkOfAForgottenBootIsComparedByPosition`, `TestMarkOfABootBetweenTwoKeptOnesIsComparedByPosition` and `TestBootHistoryIsBoundedAndKeepsReplayedEpochs`.
