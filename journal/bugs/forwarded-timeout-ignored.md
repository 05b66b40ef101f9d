# A forwarded request ended after 5 s whatever its deadline

Found by a model that tested the clients: an HTTP append with `?timeout=30s` got 503 without a retry hint during an election of 7 s.

**Cause.** The forwarding client makes one attempt, of the SDK's default 5 s.

**Fix.** An attempt that has found no leader is repeated until shortly before the request's deadline, and the refusal has a retry hint.

**Rejected.** One attempt with the whole deadline would wait that long at a paused leader.

**Test.** `TestForwardedAppendWaitsForALeaderUntilItsDeadline`.

**Cost.** Without a leader, a forwarded request with the default deadline is refused after 9.5 s instead of 5 s.
