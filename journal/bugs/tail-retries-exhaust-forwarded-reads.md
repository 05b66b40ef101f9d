# Retries of forwarded Tails delayed other streams

**Found by** a model that tested forwarding. Eight streams with a token for all tenants followed four groups without a quorum. A ninth, of available tenants, got each record 4 s late.

**Cause.** Each [group's retry worker](tail-with-deadline-stalls-on-one-group.md) held one of `forwarded_reads` for 5 s of every 5.1 s. Together they held all 28 of the shared account.

**Fix.** A retry first waits for a leader in a remote watch. Its offset is one at which no log ends, so a leader of any release answers at once, and a timeout means a silent node: the watch then tries the next replica.
After the first attempts, each record took at most 0.01 s, with killed and with paused nodes.

**Failed attempt.** A watch at the position's own offset cannot tell a paused node from an idle leader, so a read followed each timeout. With paused nodes, records were still up to 4.6 s late.

**Test.** `TestRetryOfAForwardedTailHoldsNoForwardedReadWithoutALeader`.

**Cost.** One more round trip for each retry.

**Second fix.** Each position's first attempt still held a worker and a forwarded read for 5 s, as did the retries that got none of the node's `remote_watches`.
A Tail's read now returns as soon as the forwarding client would search for a leader. The position waits for that search as a call without a goroutine, and [rejoins it](leaderless-tails-poll-replicas.md) every 5 s.
That costs one more local read after a leader change. `TestPositionsWithoutALeaderHoldNoWorkerAndNoForwardedRead` has 1,024 such positions, and times out without the fix.

The longest delay of an available tenant's record, on six nodes with nine streams that each follow 30 tenants in 10 groups without a quorum. One run each:

| Two nodes are | First fix | Second fix |
|---|---|---|
| Killed before the streams start | 13.5 s | under 0.01 s |
| Paused before | 9.7 s | under 0.01 s |
| Killed afterwards | 4.9 s | under 0.01 s |
| Paused afterwards | 19.5 s | 0.2 s. With a record every 20 ms, 0.48, 0.51 and 0.55 s |

**Limit.** A read that has been sent to a silent leader holds both until the client detects the silence, as in the last row.
