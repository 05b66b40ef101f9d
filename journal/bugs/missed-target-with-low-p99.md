# The status reported a missed target with a p99 below it

**Found by** a model that tested restarts under load.

**Symptom.** `latency_target_missed` named a tenant with "p99 14.0 ms", at a target of 20 ms.

**Cause.** The verdict follows its documentation, and the message misled. The verdict counts failed appends, and judges the in-share ones alone. The p99 covers all stored point appends.
Which of the two applied in that run is unknown.

**Fix.** The message says "fail or miss", and what the p99 covers.

**Tests.** `TestTargetCanBeMissedWithAP99BelowIt` has both cases.
