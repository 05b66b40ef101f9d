# Two reports used the node's clock

**Found by** a model that tested monitoring.

**Symptom.** At a node whose clock was 2 hours behind, `tenant usage` printed no appends, or a rate 375 times too high. A node 6 minutes ahead reported no expiring token.

**Cause.** Both record in the cluster's time and compared that with `time.Now`, which `--inject-clock-offset` does not change.

**Fix.** Both use the cluster's time. Certificates stay on the node's clock, as TLS does.

**Test.** `TestUsageQueryEndsAtTheClustersTime` and `TestExpiringTokenIsReportedByTheClustersTime`.
