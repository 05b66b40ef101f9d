# A committed change could be reported as refused

**Found by** a model that tested the guards.

**Symptom.** By reading: a tenant that is deleted just after a change makes that change return `NOT_STORED`.

**Cause.** The answer looks the tenant up again, and passed that refusal on.

**Fix.** The outcome is `UNKNOWN`, and the message says that the change was committed.

**Tests.** `TestChangeOfATenantThatIsThenDeletedIsNotReportedAsRefused`.

**Cost.** None.
