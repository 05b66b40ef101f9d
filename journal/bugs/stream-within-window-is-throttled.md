# A stream within its window was throttled under a `limit_rate`

**Found by** a model that tested the limits. At 100 KB/s, 85% of the appends of a stream that obeyed `window_bytes` were refused.

**Cause.** The window ignored the limit, and returned to 256 KiB whenever the queue had drained. The engine queues only 750 ms of the rate.

**Fix.** A tenant's windows add up to at most 500 ms of its `limit_rate`. One that holds little, and has not been queued for a second, keeps the initial window.

**Failed attempt.** The same without that exception. A model that reviewed it showed that the SDK took the smaller window for a backlog, so a small burst at 1% of the limit took 24 ms instead of 7.

**Test.** `TestWindowFitsTheQueueOfALimitedTenant`.

**Cost.** A client with a round trip of over 500 ms does not reach the limit.

**Open** for the initial window, and inherent only for released clients. The protocol lets a client send 256 KiB before the node's first message, and released clients do. At 100 KB/s those take 2.6 s.
So the node must exceed the `limit_rate`, queue an append for longer than the guaranteed second, or refuse it. `TestInitialWindowOfALimitedTenantIsNotRefused` is expected to fail.
A new client could learn a smaller window before it sends. That change of the protocol was not attempted.
