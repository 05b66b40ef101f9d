# A jump of the wall clock raised a false `erasure_overdue`

**Found by** a model that checked client histories under stepped clocks, as a lead.

**Cause.** The age of a dropped log was measured with the node's wall clock. A jump back would have hidden the problem.

**Fix.** It is measured with the monotonic clock, unless the drop preceded the process's start. No other clock covers that time.

**Test.** `TestWallClockJumpDoesNotChangeTheAgeOfAnErasure`.

**Cost.** None.
