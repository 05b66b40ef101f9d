# A forwarded tail ended a tenant when the leader reset one read (fixed)

**Found by** a model that recorded gRPC and HTTP tails on links of 60 and 100 Mbit/s, with a `--memory-limit` of 256 or 384 MiB. No fault was needed.

**Symptom.** A `Tail` through a follower ended a tenant's part with `INTERNAL: stream terminated by RST_STREAM`. That happened in each of four runs in which several tails caught up at once. No record was skipped.
The SDKs retry that reason, but a program without one had to treat it as the end of the tenant.

**Cause.** A leader resets a call whose response is received at under 1 MB/s while its memory is scarce. For a forwarded read, the receiver is another node. Its tail retried every transient reason but `INTERNAL`.

**Fix.** The tail repeats that read too, with its smallest page, so that the repetition does not hold the memory again. Two further runs had no such failure. It costs nothing otherwise.
A forwarded unary `Read` still returns the failure, as a direct one does.

**Test.** `TestForwardedTailRepeatsAReadThatTheLeaderHasReset` gives the leader's read the failure of such a reset.
