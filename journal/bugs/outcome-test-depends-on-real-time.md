# `TestOutcomeOfAttempts` failed on an overloaded machine

**Found by** CI, at a load of 80 on 32 cores. Three cases took about 2 s and failed.

**Cause, by reading.** The SDK abandons an upload to a node that is silent for 500 ms, rightly without counting an attempt, and the mock had already used up its fault. A third case ran out of its total timeout.

**Fix.** The test runs under `synctest`, on connections in memory, with the same cases, timeouts and assertions. Its point appends thus use gRPC at once, instead of after the mock has refused a framed stream.
