# The retry of a stored key was throttled

Found by the model that built [the gate](../processor-isolation.md). While a tenant's own flood holds its 1,024 key checks, the retry of a stored append gets `THROTTLED` instead of its offsets.

**Fixed for unary and HTTP appends.** They have a call of their own, so they now wait up to a second for a key check, ahead of the streams. Test: `TestAppendWithItsOwnCallWaitsForAKeyCheck`.
The cost is that their refusal can take that much longer.

**Narrowed on a stream with the token of one tenant.** Such a stream stops no other tenant, so it now waits for key checks, for up to 250 ms in each second, and while it can reserve its window in the first half of `unread_bytes`.
Tests: `TestStreamOfOneTenantWaitsForAKeyCheck`, `TestWaitOfAStreamForAKeyCheckIsBounded`. The cost is that its later appends wait too.

One node on a busy machine, `limit_rate` 1 MB/s, and four gRPC streams that ignore their windows and offer 500,000 appends in 5 s, one in 100 a retry. Three alternating runs:

| | Throttled retries, of those answered |
|---|---|
| Before | 434 of 2,854; 139 of 1,959; 638 of 2,796 |
| After | 105 of 4,787; 0 of 3,880; 0 of 4,885 |

The others had no answer when the node closed their connection or the run ended after a minute. A reviewer's floods at 256 MiB still had 10 to 12% throttled, against 15% before.

**Discarded attempt.** Waits of a second for each 64 appends did as well in such runs. But by its code, slow key checks could then hold one message for minutes, and turn its refusals into timeouts.

**Inherent** beyond that wait, and with a token for all tenants, which includes forwarded appends. A client that ignores its window can send keys faster than the node looks them up, for any length of time,
and a retry has the same bytes as a first attempt. Each way to treat the excess gives something up:

| The node | Gives up |
|---|---|
| Keeps it | The memory limit |
| Leaves it unread | The bounded wait of an append, and the isolation of the stream's other tenants |
| Answers `UNKNOWN`, or closes the stream | The refusal of an overload, which guarantees that the attempt is not stored |
| Refuses it without a lookup (chosen) | The offsets of a retry, until a later attempt |

The refusal is true of its own attempt, and the SDK keeps the outcome `UNKNOWN` and retries. `TestStreamAppendOfAThrottledTenantAlwaysGetsAKeyCheck` is expected to fail.
