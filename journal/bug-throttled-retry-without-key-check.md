# The retry of a stored key was throttled

Found by the model that built [the gate](processor-isolation.md). While a tenant's own flood holds its 1,024 key checks, the retry of a stored append gets `THROTTLED` instead of its offsets.

**Fixed for unary and HTTP appends.** They have a call of their own, so they now wait up to a second for a key check, ahead of the streams. Test: `TestAppendWithItsOwnCallWaitsForAKeyCheck`.
The cost is that their refusal can take that much longer.

**Open on `AppendStream`.** A stream that waits would stop the other tenants on it, and parking the append needs memory for each refused one, which is what the pool bounds.
Answering `UNKNOWN` would take the guarantee of a refusal from every append of a flood. The refusal is true of its own attempt, and the SDK keeps the outcome `UNKNOWN` and retries.
`TestStreamAppendOfAThrottledTenantAlwaysGetsAKeyCheck` shows the gap.
