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

**Third fix.** A read that had been sent to a silent leader held both until the client detected the silence, as in the last row. The tails of several tenants now have at most 12 reads at each leader, so two silent nodes leave four of the shared account's 28.
`TestUnansweredTailReadsAtOneLeaderLeaveForwardedReadsFree` shows it, and [the other file](tail-with-deadline-stalls-on-one-group.md) has the measurement.

**Cost.** Those tails read from one leader with 12 concurrent reads instead of 28, and 12 slow reads there delay their others.

**Limit.** Three silent leaders can still take all 28, and so can unary reads and the tails of single tenants. A limit for each leader would have to be divided fairly among their accounts, and would halve one tenant's concurrent reads.
