# A restore after a rehearsal reported an older copy as restored

**Found by** a model that tested the archive.

**Symptom.** The standby kept 10 of 100 records, with exit code 0.

**Cause.** `StartRestore` took any request for the same archive and tenant ID for a repetition.

**Fix.** `Origin` records the archived settings, epochs, start offset, end offset and last commit time. A repeated `StartRestore` compares them, and the command repeats it after the log is complete, because an earlier or concurrent run can have filled the log.

**Tests.** `TestRepeatedRestoreRefusesAnotherState`, `TestRestoreAfterARehearsalReportsTheOlderCopy`.

**Cost.** A restore needs format version 3, and one more metadata command for each tenant. If the source still runs, a repetition reports the finished tenants that have changed since.

**Rejected.** Extending the restored log: it has served in an epoch of its own.
