# `confirm-disk --accept-data-loss` was ignored after a plain confirmation

**Found by** a model that reviewed the restart rule.

**Symptom.** An operator confirmed a disk, and corrected that with `--accept-data-loss` before its replicas had started. They then started as current, without the new epochs and IDs of a recovery.

**Cause.** A confirmation lasted for the whole boot.

**Fix.** The latest statement holds. **Test.** `TestAcceptedDataLossRevokesAnEarlierConfirmation`.
