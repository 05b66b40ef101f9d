# After a recovery, a redacted segment made the tenant unrestorable

**Found by** a model that tested the archive on real processes.

**Symptom.** The survivor had a trim, and had missed the expiry of its keys. For hours after the recovery, `restore` failed while the lag was 0.

**Cause.** The recovery adopted the chain's state only if that had more records, or if a retained offset was missing. The next head thus had the survivor's key horizon, which needs the keys of the redacted appends.

**Fix.** It also adopts a chain that has a later trim or key horizon. Every redaction follows a segment with those.

**Cost.** The log's archived records are then read from the bucket, and its keys are exported again.

**Test.** `TestRecoveryAdoptsAKeyHorizonWhoseAppendsHaveBeenRedacted`.
