# A removed limit_rate kept throttling

Found by two models, which tested isolation and the guards. After `limit_rate` was raised or removed, the tenant was refused for up to an hour.

**Cause.** The gate repeated a refusal for its whole retry hint, which is the debt divided by the old limit.

**Fix.** It repeats one for at most 250 ms, and only at the metadata version at which the refused append arrived.
The reverse change had a like fault: lowering the limit turned the burst that the old limit had allowed into a debt of hours at the new one. The debt now scales with the limit.

**Tests.** `TestCachedRefusalEndsAtAMetadataChangeOrAfterMaxThrottleTime`, `TestLoweredLimitDoesNotTurnAnAllowedBurstIntoDebt`.

**Cost.** The engine sees a throttled tenant four times a second. A client that was given a long hint before the change still obeys it, the SDK for up to a minute.

**Expected to fail.** `TestLongRetryHintDoesNotOutlastTheLimit`.
