# The test of stalled tails failed on two cores

**Found by** a model that ran the server's tests with `GOMAXPROCS=2` on a loaded machine. The previous release failed in the same way, and both pass with 3 and 4.

**Symptom.** `TestTailsThatNeverReadHoldBoundedMemory` timed out in its setup.

**Cause.** By the estimates, its 1,000 reads of 1 MiB take 4 s of a quarter of two cores, and 16 s while no core is idle. After 6 s the node evicts the stalled connection, as it should, and the state for which the test waits never occurs.

**Fix.** The test defers the eviction until its other reads have run beside the stalled tails, and checks the limit at every poll instead of once. Its workload and its limit are unchanged.
A first fix accepted the eviction, after which those reads proved nothing.
