# A throttle that follows other stalls waits for the next calibration

**Found by** a model that reviewed [the replaced tests](../replaced-tests.md), and ported the removed one to the new model of a disk.

**Trigger.** A disk stalls periodically for another cause, and then gets a limit of operations.

**Symptom.** After 9 s of such stalls and with 3,000 operations/s, 2.4% of the next 5 minutes' payments take over 5 ms. The removed test allowed stalls for 0.5% of the time, on a simpler model.

**Cause.** Each calibration that lowers no limit doubles the pause before the next, up to 10 minutes. The new stalls cannot end that pause.

**Test.** `TestBucketIsMeasuredRightAfterPeriodicStallsOfAnotherCause` is expected to fail.

**Not attempted.** A change of the stalls' length or period could end the pause.
