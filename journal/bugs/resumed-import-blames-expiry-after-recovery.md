# After a recovery, an import reported expired keys or a takeover

Found by a model that reviewed the clients' fixes. `node recover` discarded records that a resuming import had just verified. The import failed with "the tenant's oldest keys have expired" and advised `--new-import`, which stores the surviving lines twice. An idle import, in a tenant that had forgotten keys, reported "another process has resumed this import" instead; only a test against the mock node showed that case.

**Cause.** A recovery and an expiry both remove keys. The import's probe append gets `POSITION_DISCARDED` for its impossible expected offset after any recovery, so that reason was always taken for "no such key", even when it was about the import's last append.

**Fix.** The probe names the epoch of the last append, and compares the refusal's `end_offset` with that append's end. A missing last key is probed too. The import then says that the log has lost records, and prints the ID to resume with.

**Tests.** `TestRecoveryDuringAResumptionIsNotReportedAsExpiry`, `TestRecoveryDuringAnIdleImportIsNotReportedAsATakeover`.

**Cost.** One more request before a failure.
