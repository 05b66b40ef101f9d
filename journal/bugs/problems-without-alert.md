# Two problems had no alert

**Found by** a model that tested the reports and limits.

**Symptom.** The status reported the critical `metadata_diverged`, and Prometheus had no alert. No alert named `erasure_overdue` either.

**Cause.** `FairlogNodeProblem` covers the problems in a node's report. The status derives these two itself.

**Fix.** Each has a rule. The first uses the new metric `metadata_checksum`.

**Cost.** None: each scrape already computed the checksum.

**Test.** "diverged metadata and an overdue erasure alert" in `deploy/alerts_test.yaml`.
