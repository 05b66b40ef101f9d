# With stalled disks a shutdown took 11 s

**Found by** a model that tested the operator's tools.

**Symptom.** The node exited 1 s after `--shutdown-timeout`.

**Cause.** The usage history's flush and the redirect period lay between the two halves of the timeout.

**Fix.** All steps share one deadline, 500 ms before the timeout.

**Tests.** `TestShutdownEndsWithinItsTimeoutIfEveryStepStalls`, on a simulated clock. The original reproduction, with two stalled disks, now passes.

**Cost.** Requests in flight get 3.3 s if the handoff and the flush use all of their time, and up to 9 s otherwise.
