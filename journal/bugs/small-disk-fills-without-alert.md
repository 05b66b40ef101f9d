# A small disk refused appends without an alert

**Found by** a model that tested the clients and reports.

**Symptom.** On a volume of 2 GiB, an import got `DISK_FULL` for 150 s and the status reported `disk_nearly_full`, but Prometheus had no alert.

**Cause.** `FairlogDiskNearlyFull` fired below 10% of free space. A disk under 20 GiB refuses bulk appends and its largest tenants above that, and so stops filling. The refusals were under 1% of all appends.

**Fix.** The rule also has the condition of `disk_nearly_full`.

**Test.** "a small disk alerts before it refuses appends" in `deploy/alerts_test.yaml`.
