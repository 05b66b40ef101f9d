# A forwarded read ended after 5 s at a healthy leader

**Found by** a model that tested the clients. A read with `?timeout=60s` that waited for response memory got 504 through a follower, and 200 after 14 s at the leader.

**Cause.** The forwarding node [repeated only](forwarded-timeout-ignored.md) attempts that had found no leader.

**Fix.** It repeats a read that has timed out too, until shortly before the deadline.

**Test.** `TestForwardedReadIsRepeatedUntilItsDeadline`.

**Cost.** Each attempt joins the end of the leader's queue.
