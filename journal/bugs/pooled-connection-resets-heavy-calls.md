# A pooled connection reset a tenant's ordinary heavy calls

**Found by** a model that tested [the resets of single calls](../charged-input.md), which caused it. No release has it.

**Symptom.** One grpc-go connection had the tokens of two tenants. One tenant sent 32 concurrent appends of 1 MB, or had 64 `AppendStream` calls that followed `window_bytes`. The other sent small appends in turn.
Three nodes and the client shared 3 cores, for one run of 3 s each:

| Server | Stored appends of 1 MB | Resets | Neighbor's appends | Stored streamed appends | Resets | Neighbor's appends |
|---|---|---|---|---|---|---|
| The connection stops for the call, as before the resets | 438 | 0 | 79 | Not measured | 0 | 84 |
| The call is reset | 16 | 1,304 | 126 | 1,545 | 3,078 | 1,598 |
| The fix | 332 | 0 | 441 | 31,773 | 0 | 1,353 |
| The fix, with a connection for each tenant | 455 | 0 | 687 | 39,016 | 0 | 1,092 |

Behind HAProxy 2.6 with `http-reuse always`, two clients of one tenant each showed the same. HAProxy reported most of those resets as `REFUSED_STREAM`.

**Cause.** The node offered each call a window of 2 MiB, and reset the call if the tenant's part of `unread_bytes` could not hold what the client sent within it.
The discarded bytes kept the tenant in debt, so its next calls also waited and were reset.

**Fix.** At the first such frame, the node lowers `SETTINGS_INITIAL_WINDOW_SIZE` to the 32 KiB that each call has without a reservation, and from then on returns the streams' windows itself.
A client that follows flow control then always has room. The connection stops for the data in flight, for at most 1 s in its life, and only then is a call reset.

| Option | Decision |
|---|---|
| Stop the connection, as before | No. The neighbor's calls took 35 ms |
| Small windows on each connection with several tenants | No. Most never need them, and they limit a distant client |
| Grant a larger window against a reservation | Not built. Idle streams would hold the tenant's part |

**Cost.** On such a connection, each call sends at most 32 KiB per round trip until the connection closes. Other connections pay one addition for each frame.
Small windows also make [a deadlock of HAProxy 2.6](haproxy-stops-reading.md) more likely.

**Tests.** `TestCallInDebtStopsOnlyItsStreamAfterTheFirstOverflow` and `TestCallsAboveASmallWindowNeedNoUnreadBytes`.
