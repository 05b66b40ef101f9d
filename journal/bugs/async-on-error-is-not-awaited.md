# An asynchronous `on_error` was not awaited

**Found by** a model that read the SDKs.

**Symptom.** `AsyncClient.consume` takes a coroutine function as its handler. With one as `on_error` too, a tenant's `OFFSET_TRIMMED` or `GENERATION_MISMATCH` was dropped, and `consume` or `tail` ended as if it were complete.
In TypeScript, the callback ran, but its error was an unhandled rejection.

**Cause.** The callback's result was ignored.

**Fix.** Both SDKs await it. A Python tail whose wait is canceled during the callback calls it again. The blocking client raises a `TypeError`, as it does for such a handler.

**Tests.** Those with `on_error` in their names in `test_hosts.py`, and "a tail and a worker await onError".
