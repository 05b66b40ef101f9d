# The runbook blamed an importer for slow disks

**Found by** a model that tested monitoring.

**Symptom.** With fsyncs of 300 ms, an idle tenant's bulk appends with a timeout of 500 ms got `THROTTLED`, and its usage had `SHARE` `over`. The status also had `slow_disk`.

**Cause.** Bulk appends share only spare capacity, and slow disks have almost none. The refusal is the documented one, but the runbook named only the tenant's rate as its cause.

**Fix.** The runbook names both. No code changed, so there is no test.
