# A forwarded Tail with a deadline stalled on one group

**Found by** a model that reviewed forwarding. While one tenant had no leader, the stream delivered nothing of the others. Release 77f9a9b delayed them by 5 s at a time.

**Cause.** A forwarded read is [repeated until its deadline](bug-forwarded-timeout-ignored.md), which was the stream's, and it occupied the stream's worker.

**Fix.** A Tail's read makes one attempt. Its retries run on other workers.

**Test.** `TestForwardedTailServesOtherTenantsBesideOneWithoutALeader`.

**Open.** The first attempt for each such tenant still occupies a worker for 5 s, and retries share one queue: a reviewer saw a tenant wait 33 s behind eight others after its own outage.
A goroutine for each forwarded read would lift the bound on a stream's pages in memory. The SDK's `Tail` is not forwarded.
