# Retries of forwarded Tails delayed other streams

**Found by** a model that tested forwarding. Eight streams with a token for all tenants followed four groups without a quorum. A ninth, of available tenants, got each record 4 s late.

**Cause.** Each [group's retry worker](bug-tail-with-deadline-stalls-on-one-group.md) held one of `forwarded_reads` for 5 s of every 5.1 s. Together they held all 28 of the shared account.

**Fix.** A retry first waits for a leader in a remote watch. Its offset is one at which no log ends, so a leader of any release answers at once, and a timeout means a silent node: the watch then tries the next replica.
After the first attempts, each record took at most 0.01 s, with killed and with paused nodes.

**Failed attempt.** A watch at the position's own offset cannot tell a paused node from an idle leader, so a read followed each timeout. With paused nodes, records were still up to 4.6 s late.

**Test.** `TestRetryOfAForwardedTailHoldsNoForwardedReadWithoutALeader`.

**Cost.** One more round trip for each retry.

**Limit.** Each position's first attempt still holds a forwarded read for 5 s, as do the retries that get none of the node's 1,024 `remote_watches`.
`TestFirstAttemptsOfManyTailsLeaveAForwardedReadToAnother` is expected to fail.
