# A pause of a node doubled an erasure

**Found by** a model that traced a test whose limit had been raised.

**How it showed.** A node was paused for a minute, 1.5 s after a tenant's deletion. `erase_time` came 42 s after its return, and `TestErasureWaitsForAnUploaderThatIsPausedAfterLearningOfTheDeletion` allows 20.

**Cause.** An erasure waits for three checkpoint intervals after its first dropped log, so that it also covers the engine's request for the same deletion. The pause used up that time.
The erasure began 0.4 s before the request, which then waited for a second one, after ten times the duration of the first.

**Wrong guess.** The erasure of a moved replica had caused the wait, by design. A trace of the dropped logs showed only the deleted tenant's.

**Fix.** Only the store's ticks count toward the delay.

**Cost.** None. A request that is late for another reason, such as a lagging replica, still needs a second erasure.

**Test.** That test, with its original limit. None of 30 script seeds exceeds it.
