# A restore skipped appends that were redacted after it had selected a state

**Found by** a model that reviewed the [redaction of segments](trimmed-records-stay-in-bucket.md), which no release had.

**Symptom.** A restore from a running cluster failed with a mismatch of offsets. By the code, a state that needed only the keys of the removed appends was restored without them, so their retries would be stored twice.

**Cause.** The restore accepted every redacted block, although its state can be older than the redaction: the source can be running, or `--before-recovery` selects it.

**Fix.** A redacted block records the commit time of its last removed append. If the state needs a removed record or key, the restore selects a state again, and fails if that one does too. The simulator checks the same condition.

**Tests.** `TestRestoreSelectsALaterStateAfterARedaction`, `TestStateThatNeedsARedactedRecordOrKeyIsRefused`.

**Cost.** `--before-recovery` fails after such a redaction, as it does after the expiry of a segment.

**Failed attempt.** Comparing only offsets. A state from before a recovery can have the same start offset and an older key horizon.
