# After a recovery from a partial copy, an expired key was stored again

**Found by** a model that read the recovery code.

**Cause.** A snapshot or a move omits expired keys, and sets the key horizon only at its end. A log that was salvaged before then had none, so a retry of a forgotten key did not get `KEY_EXPIRED`.

**Fix.** Such a log gets the highest horizon that a leader can have set: the commit time at its start, but no later than the tenant's key retention allows.
The first attempt used the start boundary's previous commit time, which is 0 after an interleaved copy.

**Cost.** A key of a trimmed append that is past its retention can expire a little earlier than it would have.

**Test.** `TestRecoveryFromAPartialCopyStoresNoExpiredKeyAgain`.
