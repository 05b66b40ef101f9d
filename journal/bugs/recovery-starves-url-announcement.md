# A recovery never ended after the restart with the URL that it had demanded

**Found by** a model that reviewed [that wait](recovery-reads-unverified-copy.md), which no release had. The tests and scripts had short archive intervals, which hid it.

**Cause.** The wait counted as a failure of the bucket. Each retry, once a second, postponed the bucket's probe by 1.9 s, so the node never announced its URL.

**Fix.** The wait is no failure of the bucket, and only the first failure or a failed probe schedules a probe.

**Test.** `TestWaitingRecoveryDoesNotPostponeTheAnnouncementOfItsURL`.

**Cost.** None.
