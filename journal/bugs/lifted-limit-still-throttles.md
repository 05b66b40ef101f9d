# A removed limit_rate kept throttling

Found by two models, which tested isolation and the guards. After `limit_rate` was raised or removed, the tenant was refused for up to an hour.

**Cause.** The gate repeated a refusal for its whole retry hint, which is the debt divided by the old limit.

**Fix.** It repeats one for at most 250 ms, and only at the metadata version at which the refused append arrived.
The reverse change had a like fault: lowering the limit turned the burst that the old limit had allowed into a debt of hours at the new one. The debt now scales with the limit.

**Tests.** `TestCachedRefusalEndsAtAMetadataChangeOrAfterMaxThrottleTime`, `TestLoweredLimitDoesNotTurnAnAllowedBurstIntoDebt`.

**Cost.** The engine sees a throttled tenant four times a second.

## The SDK obeyed an outdated hint for up to a minute

**Fix.** A hold of throttled appends sends one of them each second, and ends when that is stored. A refused probe uses no attempt, and stays first. A duplicate does not end the hold, because a throttled tenant gets those too.

**Rejected.** Capping the hold at a second. Every held append would be resent each second, and a call with three attempts would fail after 2 s where it had waited for the hint and succeeded.

**Tests.** `TestLongRetryHintDoesNotOutlastTheLimit`, and the others in `client/hold_test.go`.

**Cost.** One refused append a second for each held tenant of a client.
