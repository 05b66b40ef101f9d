# `--before-recovery` could not reach an earlier recovery

**Found by** a model that tested the archive.

**Symptom.** After a second recovery, no command restored what the first had discarded.

**Cause.** The flag removed exactly one epoch.

**Fix.** It selects the last recovery that discarded archived records, and `=N` the N-th last.

**Tests.** `TestBeforeRecoveryFindsALostTenantAndAnEarlierRecovery`.

**Cost.** The flag takes a number instead of `true` or `false`.
