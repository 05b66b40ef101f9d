# With a latency target of seconds, tenants within their share were throttled

Found by a model that tested isolation: at a `latency_target` of 10 s, payers at 1% of their guarantee stored 260 to 340 of 480 appends a second.

**Cause.** Any append can wait for a round for 1/20 of the target. The client's window took a queue time above 20 ms for a backlog, and shrank to one append.

**Fix.** The queue time from which the window is computed excludes that wait.

**Rejected.** Scaling the window's own thresholds with the target would keep a backlog queued beyond the 1 s at which appends are refused.

**Test.** `TestWaitForARoundIsNotReportedAsABacklog`.

**Cost.** At the default target, a backlogged tenant queues 1 ms longer.
