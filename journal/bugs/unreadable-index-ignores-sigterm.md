# A start on an unreadable index ignored SIGTERM

**Found by** a model that tested the [quarantine of an unreadable index](unreadable-range-is-never-repaired.md).

**Symptom.** The node exited about 57 s after the signal, and quarantined its directory first. An operator who wanted to repair a temporary storage fault needed SIGKILL.

**Cause.** `Open` slept for the minute before it repeated the read.

**Fix.** The signal ends that wait. The start then fails with the read error, and the directory stays as it is.

**Test.** `TestInterruptedOpenDoesNotQuarantineAnUnreadableIndex`.
