# The runbook read an outage as a cause outside the cluster

**Found by** a model that tested monitoring.

**Symptom.** Two of three nodes were down for 33 s, and half of a tenant's appends failed. Its usage had `within`, `met` and no refusal, for which the runbook named only the client, the network and a dead node.

**Cause.** Usage counts the attempts that reach an engine, and the SDK sends none while it finds no leader. No node can count those.

**Fix.** The runbook and docs/monitoring.md name that case, and point to `no_leader`, which the status and an alert did report. No code changed, so there is no test.
