# A restore lacks the last appends, and the bucket has the only copy of old ones

**Found by** a model that read the documented limits.

**Symptom.** After the loss of a cluster, a restore lacks the appends of the last `archive_lag_seconds`. After the loss of the bucket, the evicted records are gone.

**Why the lag has no fix.** Let an append be acknowledged at time t, and let the bucket be unreachable from just before t. No commit waits for the bucket, so the
acknowledgment is sent. Now destroy every disk. The bucket is byte for byte the same as in a run without that append, so no restore can tell the two runs apart, and it
is wrong in one of them. The same holds without an outage for the time that one upload takes. Only an acknowledgment that waits for the bucket closes the window. That
puts a PUT on each commit, which breaks the latency target of 20 ms, and makes an outage of the bucket stop all writes. A shorter `--archive-interval` narrows the window.

**Why the only copy has no fix here.** Eviction exists so that the disks need not hold the history. A second copy needs storage of the same size, which is what
replication of the bucket provides. A large `--archive-local-age` keeps the records on the disks too, while they have space.

**What holds instead.** The window is reported: [a move or a leader change](move-resets-archive-lag.md) no longer resets the lag, and an upload counts only
[in the bucket that has the archive](packs-committed-to-unmounted-directory.md). A position beyond the restored log gets `POSITION_DISCARDED`.

**Expected to fail.** `TestRestoreHasEveryAcknowledgedAppend`.
