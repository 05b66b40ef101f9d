# A tenant stayed throttled after its limit_rate was removed

**Found by** a model that tested the guards.

**Symptom.** Appends still got `THROTTLED`, for as long as the last retry hint under the old limit.

[lifted-limit-still-throttles.md](lifted-limit-still-throttles.md) has the cause, the fix, the tests and what remains.
